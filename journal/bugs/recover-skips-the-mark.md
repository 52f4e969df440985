# A restart that needed `recover` left no mark, so a later restore was open to every latecomer

**Found by** the second tester of the operator's tools, a model. After a backup, two voters of key 0 did not come up, and `recover` rebuilt under half of the ring. After a later restore, peers that had joined since were accepted, and images were lost.

**Cause.** Only a vote drew a mark. A rebuilt range of key 0 confirmed the lineage without one, so the past that was given up had exactly the backup's lineage.

**Fix.** A rebuilt epoch confirms nothing, and the decision that ends it always carries a mark. That decision comes as soon as a holder has filled.

**Rejected.** Adding the mark in `recover` itself. The other peers would have to follow one peer's word.

**Cost.** After a restart of all, writes also wait for that fill.

**Tests.** `ForcedRecovery.OfKeyZeroAfterARestartOfAllAddsItsMark` and `test_peers_that_joined_after_a_backup_and_a_recover_are_turned_away`.
I saw the first fail on the code before the fix. `LostRange` now requires the same root where it required the same digest, since a recovery may add a mark.
