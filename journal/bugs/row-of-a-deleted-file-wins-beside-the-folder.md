# The row of a deleted file still won if the manifest lay outside the folder

**Found by** the tester of the clients, a model.

**How it showed.** After `scans/0001.jpg` was deleted, a sync gave its title and licence to `scans/loans/0001.jpg`, and blamed that file's own row.

**Cause.** [The earlier fix](row-of-a-deleted-file-wins.md) preferred only a path from the manifest's or the collection's folder. Among other rows the first won.

**Fix.** Among those, the row that gives more of the file's path wins, and the other fails.

**Tests.** `test_the_row_of_a_deleted_file_yields_wherever_the_manifest_is` in `tests/system/test_manifests.py`. Its four cases failed before the fix.

**Cost.** None.
