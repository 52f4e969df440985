# A racing replacement lost a title, if the old image had been edited

**Found by** the tester of the record, a model. One client replaced A by B with a new title. Another edited A's link, and sent A again with `replace=true`. All 8 names ended with the old title.

**Cause.** The edit raised A above its tombstone, so the second replacement started from A's own label. A third image would have been given the right one.

**Fix.** An heir that has outlived its tombstone takes its successor's label, caught up with its edits. If the successor is done, that replacement has failed, so the heir also keeps every text that was edited since. Where two listings carry tombstones for each other, one that is still beneath its own hands nothing on.

An overlapping `thumbnail=true` was [mended later](../bursts.md).

**Cost.** None.

**Test.** `OverlappingWrites.AReplacementByTheEditedOldImageKeepsTheTextsOfTheOneThatItOverlaps` failed before. `.AReplacementByAnOldImageKeepsItsEditsSinceAFailedOneWasFinished` guards the exception.
