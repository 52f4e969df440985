# A file was skipped at a rename because a second name of it had been removed

**Found by** a tester of the fixes to syncs, a model. It was caused by [the fix for moves](moves-were-known-for-one-sync-only.md).

**How it showed.** A folder was once published under a wrong prefix, and those names were removed. Any later rename made its files count as removed.
Conversely, a removal by name was undone by a rename if a hard link had been synced last.

**Cause.** The cache has one last name for each inode. An `unchanged` sync did not renew it, and a link overwrote it.

**Fix.** A sync that finds the file listed renews a last name that has been removed. [A link](a-link-counts-as-a-move.md) no longer overwrites it.

**Not taken.** Renewing whenever the name differs. A folder that is synced under two prefixes would then fill the cache, night by night.

With no sync between the removal and the rename, the name that this very command gave the file at its last path decides, if there is one.

**What is left.** Names from a manifest's column do not tell which command gave them. The last name decides then, and the file is skipped and named.

**Cost.** None known.

**Tests.** `test_a_file_may_be_renamed_after_another_name_of_it_was_removed` and `test_a_removal_by_name_follows_a_file_that_has_a_second_name` in `tests/system/test_copies_and_links.py` failed without the fix.
`test_a_file_may_be_renamed_straight_after_another_name_of_it_was_removed` in `tests/system/test_files_that_moved_on.py` failed without the second rule.
