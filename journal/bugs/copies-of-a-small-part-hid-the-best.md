# Many copies of a small part hid the best one

**Found by** reading, when [the crowd](../reading-the-crowd.md#what-it-leaves-out) was designed. The fixer of the verdicts, a model, showed it on four real peers with no fault. It is **fixed for copies, and for up to 255 images that are only `similar`**.

**How it showed.** Sixty images had the same 50 of a query's 300 descriptors. A blurred crop of just those 50 scores more, and a complete answer did not begin with it. So it went with 25 descriptors, and with 300 images.

**Cause.** The weaker copies were nearer in every lookup. The search had `k` copies, and followed a crowd only if it filled a quarter of the lookups.

**Fix.** A search with `k` copies also follows a smaller crowd, if three full lookups each have two known copies or withheld images. It follows those that have one.
It need not if `k` results outscore anything that has only a quarter of the query: twins, and bare copies above 0.85.

**Not taken.** Following every full lookup. Common textures fill some, and in a large collection have no end.

**Cost.** Such a search reads a record for each image with the part, and is `partial` past 1,530 of them. A bare query with a famous logo and fewer than `k` strong copies is one.
Three peers answered 756 bare queries by photographs under nine overlays that other published pictures carried. Before and after, the original came first for 663 and 665, and was a copy for 753 and 752.
There were 1,750 and 1,730 false copies, and no `partial`. Each is one run.

**What remains.** Pictures that share a logo and are only `similar` can hide a copy of the logo itself. Following those would make every search by a watermarked picture read all others with that mark.
That was not built, and `test_pictures_that_are_only_similar_do_not_hide_the_copy_of_their_logo` is its expected failure.

**Test.** All three cases of `test_weaker_copies_of_a_small_part_do_not_hide_the_best` failed without the fix.

**Two of them still fail in some runs,** as the whole CI showed. With 25 descriptors it was 17 of 96 runs, and with 300 images 8 of 12. The third passed in all 108. Those two are now expected to fail now and then.
The likely cause is that the fix needs three lookups with two known copies each. Few lookups lie on so small a part, and few of so many copies have been read. The test of the logo went the other way in 1 of 96 runs, and has the same mark.

**The second fix** [tells a crowd by its copies](../sounding-the-crowd.md), keeps each lookup's first hits, and looks behind `similar` pictures too. All four tests lost their marks. What remains is a logo that over 255 `similar` pictures share, or any logo in a search that has found a copy.
