# The row of a deleted file overrode a namesake's own row

**Found by** the tester of plain use, a model.

**How it showed.** After `0001.jpg` was deleted, `loans/0001.jpg` got its title and licence.

**Cause.** A row may name a file by its last part alone, and the first row won however it matched.

**Fix.** A row with the file's very path wins, and the other fails.

**What cannot be told.** If the namesake has no row of its own, the deleted file's row is just a row with a bare name, which the manual
allows.

**Cost.** None.

**Test.** `tests/app/manifest_test.cpp`: `MatchesRowsToFilesOrSaysWhyNot`. It failed before the fix.
