# A much-replaced name stayed listed after its removal

**Found by** the tester of the record, a model. A name with 7,000 past images was replaced every 0.6 s. Removals from 600 ms away were now and then answered 200 or 404, and the title stayed.

**Cause.** A look at the name took several pages. A replacement between two of them moved the listing to the part that had been read, and the look seemed empty.

**Fix.** A look of several pages proves something only if all its pages show the same claim.

**Cost.** Such a removal goes on looking, and may be [`busy`](removal-by-name-never-ends.md).

**Test.** `RemovalByName.MissesNoListingThatMovesBetweenThePagesOfALongPast` failed before.
