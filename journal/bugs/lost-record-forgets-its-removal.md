# A record that `recover` lost forgets a removal that the catalogue still has

**Open.**

**Found by** the tester of recovery, a model, on real peers.

**How it showed.** Four of seven peers died, and `recover` lost some records. The catalogue still showed their listings as removed. Publishes with `unless_removed` or `seen` brought back 17 to 19 of 120, and a plain sync 14 to 18. A restore brought back 7 to 12 of 80 that had been renamed between the backup and their removal. Each showed in 3 of 3 runs.

**Cause.** The repair takes a removal from the catalogue only for a listing that is live in the rebuilt copy. A record that is gone gets no tombstone back, and `object_to_revival` asks only the record. A merge asks the catalogue, but only under the names that its item has. The sync also reads endings only under a file's present name.

**Not yet tried.** A repair step in which every catalogue shard sends the rebuilt range its tombstones, with careful publishes and merges `busy` until it has ended.

**Test.** `LostRecord.ACarefulPublishUndoesNoRemovalThatTheCatalogueHas` and `LostRecord.ARestoreUndoesNoRemovalThatTheCatalogueHasUnderALaterName` are expected to fail. The sync's part has none.
