# After a recovery, `--delete` left deleted pictures public

**Found by** the tester of the clients, a model. After `recover` and a sync, 30 files were deleted. `--delete` neither removed nor named 3 or 4 of them.

**Cause.** A note and its index entry lie in different ranges. Where only the note survived, no sync saved the entry again.

**Fix.** A folder's first sync in a new era reads the whole catalogue and [mends the index](../notes-after-a-recovery.md), where the costs are.

**Tests.** `test_deleted_files_are_found_though_their_index_was_lost`, `test_notes_show_that_there_was_a_recovery`.
