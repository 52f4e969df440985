# An edit that overlapped a removal undid it

**Found by** the testers of listings and of the record, both models. A `PATCH` and a `DELETE` were both answered 200, and the image stayed for
good: 9 of 40 races through a peer 100 ms away. The tester of the core showed that a publish without texts kept the removed title and thumbnail in the same way.

**Cause.** A removal fixed its tombstone's version a round trip before sending it. An edit that was stored in between had a higher one, and
the first holder accepted every tombstone, even one that ended nothing.

**Fix.** A listing carries its `origin`, the version at which its line of amendments began. The first holder refuses a removal's tombstone that lies between
a live listing's origin and its version, and the removal takes a new one. A listing that began after the tombstone counts as published later, and stays.

A removal by name now removes each image as a removal by id does, 256 side by side. Its tombstones used to have the version just after the intent, of any
epoch, so they missed an edit that only a dead first holder had, and no guard could have seen that one.

**Rejected on paper.**

| idea | why not |
| --- | --- |
| A tombstone ends every listing of a lower origin | A removal that was `busy` would then end a later acknowledged edit. |
| The tombstone names the version that it read | A client that repeats an unchanged publish would starve a distant remover. |
| A removal by name reads the intents again until none is open | That starves too. It also takes effect twice: someone who sees the listing go and publishes it again loses that publish. |

**Cost.** A removal by name takes one more round trip, and a version, a tombstone and a catalogue write for each image in place of two batches for 256.
A removal is `busy` while edits of that listing follow each other faster than its own round trip. `Statement` has the new field `origin`; a listing without it is its own origin.

**What remains.** A replacement that overlaps a removal of the old image by its id may still take over its texts, as it would if it came first. [A removal by name](replacement-keeps-removed-texts.md) ends it too.

**Tests.** `OverlappingWrites.NoEditUndoesARemoval` and `.APublishKeepsNoTextThatWasRemoved` try every overlap, and both failed before. The mutation is `removal-misses-edit`.

`MixedRaces` races every kind of write while first holders restart, and then compares records, catalogues and postings. The tester of listings had twice seen a few postings left after such races.
300 seeds left none, so we have neither shown nor explained that. It belongs to no one fix. Two of its six seeds failed when the finisher was made to leave the catalogue alone.

With an early form of this fix, the simulator's seed 29 took another course and failed: a holder with a slow disk was taken back while still slow, and a publish took over 5 s. By reading, that is the
remembered stall of [seed 1277](../simulator.md). Nothing here mends it.
