# A restore made a `lost` listing look removed

**Found by** the tester of the record, a model, on real peers. It is [the reminder's bug](reminder-makes-a-lost-listing-look-removed.md) by another way.

**How it showed.** A picture was removed by id, backed up, published again, and then lost its record. After `recover` and the restore, every sync skipped it as removed. So it did after a move to a new network.

**Cause.** A lost name and a removal of all names are ordered by the versions of the seal and the tombstone. A restore stores the old removal at a new version, and seals a name whose record it lacks below every version.

**Fix.** After a merge, the first holder reads the catalogue's entries of the record's lost names. It seals those again whose stamps are later than the removal's. A restore that has saved a lone listing's texts merges that item once more, so the order of the items does not matter.

The new seal is just above the removal, and not at a new ticket. So a real removal that is under way still outranks it. A seal cannot carry the stamp itself, since it is an empty entry.

**Still open.** In a new network, a backup with the removal may be restored before one in which the listing is lost under the same name. The catalogue then keeps the removal, since a lone entry has a version below all others. Restore the later backup first. `LostRecord.OutranksTheRemovalOfItsNameInABackupThatWasRestoredFirst` expects that failure. A sync that runs during the restore can still skip the picture once.

**Tests.** `LostRecord.IsNotKeptOutByAnEarlierRemovalThatARestoreBrings`, `IsNotKeptOutOfANewNetworkByAnEarlierRemoval`, and `StaysRemovedThoughARestoreHasLiftedItsSeal` against a revival.

**Cost.** A merge into a record with a removal of all names scans its seals. A restore makes one more call for each catalogue entry that comes before its record.
