# A look that a recovery had lost was never saved again

**Found by** the tester of the clients, a model. After `recover` and a sync, 60 pictures were removed and rescanned under new names. The next sync published the 10 that had no look.

**Cause.** The sync inferred a look from the listing's note, which lies in another range.

**Fix.** A folder's first sync in a new era, and any with `--force`, [checks its files' looks](../notes-after-a-recovery.md), where the costs are.

**Tests.** `test_a_lost_look_is_saved_again`, `test_looks_are_checked_once_after_each_recovery`.
