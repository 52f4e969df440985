# A copy that was given alone marked its original as moved

**Found by** a tester of the fixes to syncs, a model. It was caused by [the fix for moves](moves-were-known-for-one-sync-only.md).

**How it showed.** After a `chmod` of the original, or an upgrade, a copy was published alone. The next sync then undid the original's removal by name.

**Cause.** A file whose fingerprint the cache did not know was taken to have lost its picture.

**Fix.** That file is read. The same check covers an editor that renames a file to a backup and writes the same picture anew. A file that cannot be read still counts as not holding the picture.

**Not taken.** Asking only whether the old path exists, which misses a newcomer there, or comparing lengths, which an edit of metadata changes.

**Cost.** The old file is decoded, [once for each file that asks](moved-document-reads-its-successor-once-a-page.md), if a picture arrives under a new name while that file has changed and is not part of the command. It was not timed.

**Test.** `test_a_removal_holds_although_a_copy_was_published_alone` in `tests/system/test_copies_and_links.py` failed without the fix. Its upgrade is made by renaming the cache to that of features 2.
