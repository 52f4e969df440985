# A record that `recover` lost forgot a removal that the catalogue still had

**Found by** the tester of recovery, a model, on real peers.

**How it showed.** Four of seven peers died, and `recover` lost some records. The catalogue still showed their listings as removed. Publishes with `unless_removed` or `seen` brought back 17 to 19 of 120, and a plain sync 14 to 18. A restore brought back 7 to 12 of 80 that had been renamed between the backup and their removal. Each showed in 3 of 3 runs.

**Cause.** The repair took a removal from the catalogue only for a listing that was live in the rebuilt copy. A record that was gone got no tombstone back, and `object_to_revival` asks only the record. A merge asks the catalogue, but only under the names that its item has. The sync also reads endings only under a file's present name.

**Fix.** The catalogue's shards [remind the records](../reminding-lost-records.md) in the repair's first step. Until that has ended, merges wait, and so does any answer that tells a publisher that it has no such listing. The sync needed no change, since it asks the record.

The first holder then also looks through the range for untidy records. By reading, tombstones that the repair had written past the guards were not cleaned up until some later sweep.

**What remains.** A range that 0.5.0 has already repaired gets no reminders, nor does a shard that a peer of 0.5.0 leads send any. Entries from before stamps do not say whose they are, and are passed over.

**Cost.** One question for each catalogue entry of a rebuilt range's images. While any range is stuck, careful publishes of unlisted images, restores and hand-ins are `busy` in the rebuilt ones.

**Tests.** `LostRecord.ACarefulPublishUndoesNoRemovalThatTheCatalogueHas` and `LostRecord.ARestoreUndoesNoRemovalThatTheCatalogueHasUnderALaterName`, which were expected to fail, and `AfterRecovery.ALostRecordDeniesNoRemovalWhileTheCataloguesHaveYetToRemindIt`.

**Expected to fail.** `AfterRecovery.AnOldCopyNeverShowsAnImageThatWasRemovedUnderALaterName`, which holds up the reminders. Over paths of 50 ms alone, two seeds of three showed it.
