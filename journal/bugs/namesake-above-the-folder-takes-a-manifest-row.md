# A namesake above the folder took a manifest's row

**Found by** a tester of the fix in [the survey of a folder](renumbering-gives-each-picture-its-neighbours-texts.md), a model.

**How it showed.** A row `1.jpg` was meant for `scans/box/1.jpg`, but another `1.jpg` lay above `scans`. The file was skipped, with exit code 0. The reading of a whole collection's manifest had caused this.

**Cause.** One fitting row made any folder above the published one the collection.

**Fix.** One of the rows that fit there must be a path with a folder in it.

**Tests.** `test_a_file_above_the_folder_does_not_take_a_row_of_its_manifest` in `tests/system/test_moves_and_twins.py`. The tester saw each case fail before the fix, and its control pass.

**Cost.** It changes only the commands, and no format of the peers. Its time was not measured.
