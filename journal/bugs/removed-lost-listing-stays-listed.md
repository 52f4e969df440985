# A `lost` listing stayed in the catalogue after its removal by id

**Found by** the tester of recovery, a model, on real peers.

**How it showed.** The removal was acknowledged, and 40 s later every member could still read the listing's texts. A sync then skipped its file as removed. It showed in 3 of 3 runs.
If the removing peer's date was behind the listing's, a restore also undid the removal.

**Cause.** A removal by id takes the names to strike, and the stamps to outrank, from the record, which was empty.

**Fix.** The repair, and a restore of texts alone, [leave a seal of the name](../reminding-lost-records.md) in the record. The removal looks up such names in the catalogue. It outranks their listings, takes them out and counts them.

**What remains.** If an old copy still lists the image under another name, a removal does not wait for the repair's first step, since the picture should go at once. In those seconds it misses a lost name. Repeating it helps.

**Cost.** An empty entry for each lost listing. A removal by id reads the catalogue only if the record has one.

**Tests.** `LostRecord.ARemovalByIdEndsItsCatalogueEntry`, which was expected to fail, `LostRecordAndSlowCalendar.ARestoreUndoesNoRemovalById` and `LostTexts.GoWithARemovalById`.
