# A backup succeeded without records that were being handed in

**Found by** the tester of recoveries, a model. Backups that began while the health reported a hand-in lacked 17 to 102 of about 385 listings, and exited with 0.

**Cause.** A holder checked only a page's first key against the notices, though the page runs to the end of its range. And `--mine` took a catalogue's shard for whole while its records were owed to other ranges.

**Fix.** A page waits while any part of its range is awaited, and a shard while any peer owes records.

**Cost.** Such backups are `busy` until the hand-in ends. A catalogue's pages are still `partial` only while their own keys are awaited.

**Tests.** `AwaitedHandIn.HoldsUpABackupsPageThatPassesOverIt` and `.OfRecordsHoldsUpABackupOfAnyCatalogue`.
