# Any empty subfolder kept `--delete` from removing a dropped row

**Found by** the tester of the sync's fixes, a model. The manifest gave names, and 0.5.0 had synced it. No release had this.

**Cause.** Such a note does not say in which subfolder its file lay, so each was suspected, though the file was there.

**Fix.** Only files that are missing are looked for.

**Cost.** None.

**Test.** `test_an_empty_subfolder_keeps_no_dropped_row_whose_file_is_there`, which failed before.
