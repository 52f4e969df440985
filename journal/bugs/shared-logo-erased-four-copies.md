# One image with a shared logo erased four strong copies

**Found by** the tester of the record, a model, with bare descriptors and no fault.

**How it showed.** Four images had the same 250 of a query's 300 descriptors, and scored 0.955. Once an unrelated image with 20 others was published, a complete answer had only that one.

**Cause.** What four candidates share was taken for a caption, however large, once another candidate matched elsewhere. Its weight was cut to 1.2, which scores 0.16, and so faint a result is dropped.

**First fix,** since [replaced](captions-made-false-copies.md). An overlay must weigh less than 15% of the query, and less than what the other candidate matches. No weight is cut. An image that rests on an overlay is `similar` with its whole weight, and so stays in the answer.

**Not taken.** Keeping large captions. A caption of 220 descriptors beside an original of 80 looks exactly like four copies of 220 beside a logo of 80. The manual promises that a score does not depend on other images, so the copies win.

**Cost.** The test of captions had one of 220 descriptors, and was given one of 40, which hid what that broke. On [photographs](../reading-the-crowd.md#measurements) with a two-line caption or a small logo, nothing changed.
With a logo over a quarter of the picture, which 40 others carried, the original came first for 98 of 100 bare queries, and for all 100 before. It was always in the answer, and 6 had a false copy either way.

**Test.** `VerdictsTest.AnImageWithTheRestOfTheQueryHidesNoneOfItsCopies`, which failed without the fix.
