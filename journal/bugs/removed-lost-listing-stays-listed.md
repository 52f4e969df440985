# A `lost` listing stays in the catalogue after its removal by id

**Open.**

**Found by** the tester of recovery, a model, on real peers.

**How it showed.** The removal was acknowledged, and 40 s later every member could still read the listing's texts. A sync then skipped its file as removed. It showed in 3 of 3 runs.

**Cause.** A removal by id takes the names to strike from the record, which is empty. `find_lost` does not look for the publisher's tombstone.

**Not yet tried.** Let the repair and a restore store an empty slot in the record for each such entry. Or let `find_lost` strike what the tombstone has ended.

**Test.** `LostRecord.ARemovalByIdEndsItsCatalogueEntry` is expected to fail.
