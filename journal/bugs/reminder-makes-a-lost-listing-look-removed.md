# A reminder made a `lost` listing look removed

**Found by** the tester of rebuilt ranges, a model, on real peers. The [reminders](../reminding-lost-records.md) caused it, and no release had it.

**How it showed.** A picture was removed by id, published under another name, and then lost its record. The sync after `recover` skipped it as removed.

**Cause.** The record got the old tombstone back, but only a seal for the later listing. So the removal passed for the last word.

**Fix.** A removal of all names does not count for a lost name that is sealed above it. Fixing the sync alone would have undone a removal that came between its reads of the catalogue and of the record.

**Cost.** One look at the record's seals, if the publisher has ever removed the image.

**Test.** `LostRecord.CountsAsRemovedOnlyIfTheRemovalWasLaterThanItsListing`.
