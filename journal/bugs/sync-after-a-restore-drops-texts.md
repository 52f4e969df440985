# After a restore, `--replace` deleted the texts that the backup had

**Found by** the tester of the operator's tools, a model, in 7 of 60 random histories with a restore, and none of 60 without.

**How it showed.** After a backup, a picture was renumbered, synced, rescanned and synced. The network was restored, but not the cache. The next sync with `--replace` exited with 0, and the title was nowhere.

**Cause.** The cache's mark said that the picture had left its name, so that name was ended as a leftover. But the restore had undone the new name, and no file held the old scan any more.

**Fix.** The mark counts only if a file holds the image, or its record shows that it has or had another name. Otherwise the image is judged as if there were no mark, and the file is refused as both rescanned and moved.

**Cost.** None that we know of. The record was read already.

**Test.** `test_sync_after_a_restore.py`, the tester's script, failed without the fix.
