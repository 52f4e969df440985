# A replacement took the texts of a republish, and left that listing

**Found by** a tester of the record, a model. Both images stayed, and both had the republish's title.

**Cause.** The texts came from the record, and the tombstone's version from the intents, which were read earlier. A publish between the two reads counted as both earlier and later.

**Fix.** The tombstone follows the later of the two.

**Cost.** None.

**Test.** `OverlappingWrites.AReplacementEndsTheRepublishWhoseTextsItTakes`.
