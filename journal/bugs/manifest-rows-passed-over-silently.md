# Rows for files in a linked subfolder were passed over in silence

**Found by** the tester of plain use, a model.

**How it showed.** One of three rows was published, with the exit code 0.

**Cause.** A row whose file exists but was not given is no failure, so that a part of a collection can be published.

**Fix.** Such a row fails if its file lies within a folder that was given.

**Cost.** None.

**Test.** `tests/end_to_end/test_syncs.py`: `test_a_row_for_a_file_behind_a_link_fails`. It failed before the fix.
