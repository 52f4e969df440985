# A sync under a file's other name made the cache forget a removal by name

**Found by** a tester of the fixes to syncs, a model. It was caused by [the fix for a removed second name](removed-second-name-makes-a-renamed-file-skipped.md).

**How it showed.** One file was synced under two names, and one was removed. After a sync under the other and a rename, the removed listing came back.

**Cause.** That sync renewed the file's one last name, which was all that a renamed file was asked for.

**Fix.** The cache already has every name that a path has had. A file is now also skipped if it had the picture, at the latest path that this very command has seen it at, under the name that the command gives there,
and that name is gone. The command would have skipped it without the rename, too.

**Not taken.** Undoing the renewal. One slip with a prefix would again make a whole folder count as removed at its next rename.

**What is left.** The rule tells nothing if the names come from a manifest's column, or if the folder that is given has itself moved.
The last name alone decides then, so the removed listing can return.

**Cost.** None known. The cache's format is the same.

**Tests.** `test_a_removal_holds_although_the_other_name_was_synced` in `tests/system/test_files_that_moved_on.py` failed without the fix. It also syncs both names again, and then gives the file alone.
`test_a_removal_holds_although_the_other_name_was_synced_after_the_rename` failed while only the file's last path was asked.

**Outcome.** Closed by [the sync that does not guess](../sync-as-a-plan.md). Each way of naming a folder is a collection of its own, with its own removals. Both open cases pass.
