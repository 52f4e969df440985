# The row of a deleted file overrode a namesake's own row

**Found by** the tester of plain use, a model.

**How it showed.** After `0001.jpg` was deleted, `loans/0001.jpg` got its title and licence.

**Cause.** A row may name a file by its last part alone, and the first row won however it matched.

**Fix.** A row with the file's very path wins, and the other fails.

**A namesake without a row.** We first thought that this could not be told, since the deleted file's row is then just a row with a bare name, which the manual allows. It is the worse case:
a picture that was never meant to be public got another's licence. But the sync's notes tell it. A file in a subfolder now fails if its bare row has been that of a file at the top, unless it has that file's picture.
To refuse bare names wherever other rows fit files at the top would need no notes, but would refuse sound tables. A row that passes between two subfolders still counts as a move with a rescan, since two such files cannot have been there together.
`test_the_row_of_a_deleted_file_publishes_no_namesake` failed before.

**Cost.** None.

**Test.** `tests/app/manifest_test.cpp`: `MatchesRowsToFilesOrSaysWhyNot`. It failed before the fix.

**A gap,** found by the tester of these fixes, a model. Only the same manifest's claims counted, and dated exports have another name each time. Any manifest's now count.
