# Removing a damaged document succeeded, and left its later pages

**Found by** the tester of the clients, a model.

**How it showed.** The command removed page 1, and exited with 0.

**Cause.** A refusal was dropped whenever the first version of the features, which knows only page 1, could read the file.

**Fix.** If the file cannot be read whole and a listing of its readable part shares its name with other images, nothing is removed, and the
command gives the `--name` to use.

**Rejected.** Removing the readable pages first would hide, from a second try, the name that leads to the others.

**Cost.** None.

**Test.** `tests/end_to_end/test_syncs.py`: `test_removing_a_document_that_cannot_be_read_to_its_end_fails`. It failed before the fix.
