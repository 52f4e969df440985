# A manifest's row was given to a namesake of its file

**Found by** the tester of the clients, a model.

**How it showed.** Publishing a subfolder gave a loan the title and licence of the file of that name above it.

**Cause.** A row whose own file was not among those given fell back on names.

**Fix.** A row whose path leads to a file is for that file alone. A row with a file's very path also wins over one that only has its name.

**Cost.** A manifest that lies beside originals no longer serves their namesakes in another folder. Those are named as skipped.

**Test.** `tests/end_to_end/test_syncs.py`: `test_a_row_is_not_given_to_a_namesake_of_its_file`. It failed before the fix.
