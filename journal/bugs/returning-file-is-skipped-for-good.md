# A file that `--delete` had unlisted was skipped when it returned

**Found by** the tester of the clients, a model. It had once been renamed, or its twin or earlier scan had been removed.

**Cause.** Any older ending outvoted the deletion.

**Fix.** A deleted listing counts as if it had stayed, unless a lookalike that came after it was removed. A name that has only moved keeps nothing out.

**Cost.** A note keeps the number of the run that deleted it.

**Tests.** `test_a_deleted_file_returns_whatever_had_ended_before`, `test_a_rename_in_a_copy_of_the_folder_keeps_no_file_out`.
