# A killed command left temporary files

**Found by** a reader of the manual, a model.

**How it showed.** `mosaic-download-*` stayed in the cache, and `FILE.unfinished-*` beside a backup.

**Cause.** Only destructors deleted them.

**Fix.** An output has no name until it is whole, where the file system has `O_TMPFILE`. Downloads go when [the cache is tidied](signed-urls-fill-the-cache.md).

**Not taken.** A signal handler, which SIGKILL and a power cut pass by. Deleting other drafts beside the output, which may be those of a running command.

**Cost.** One more `fsync` for each saved file. A draft still stays on other file systems, such as NFS, and a search's download or a IIIF document in the system's temporary folder.

**Test.** `test_a_killed_backup_leaves_no_file` and `test_a_download_stays_while_its_command_runs_and_goes_once_that_is_killed`. `test_a_killed_search_leaves_no_download` is expected to fail.
