# A replacement misses what only the other side of a `recover` has

**Open.**

**Found by** a model, while giving the simulator's forks edits and replacements. Seed 900005 of a first version showed the first case, and the second came from reading.

**How it shows.** A name is replaced on a side that has lost both the old record and its catalogue entry. The answer says `replaced: 0`, and after the hand-in the name has both images. Repeating the replacement mends that.
Or one side edits the old listing, and the other later replaces it. The new image then has the texts from before the edit.

**Cause.** A merge sees one record, and these writes are in two.

**Why it stays.** A merge would have to find the successor through the catalogue, and lend it a statement that was signed for another image, [as it does within one](../merging-part-by-part.md).
The edited listing would have to be kept until then, although a tombstone has ended it, since hand-ins come in any order. We did not build that.

**Test.** `Forks.AReplacementTakesOverAnEarlierEditOfTheOtherSide` is expected to fail.

**Expected to fail.** `Forks.AReplacementEndsAnEarlierImageThatOnlyTheOtherSideHas`, for the name that keeps both images.
