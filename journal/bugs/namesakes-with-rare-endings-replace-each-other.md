# With a rare ending, two namesakes replaced each other in one command

**Found by** the tester of plain use, a model.

**How it showed.** `publish box1 box2 --name-prefix archive/ --replace` removed one of two unchanged files called `0001.jpe`.

**Cause.** The check for shared names left out files whose ending promises no picture.

**Fix.** Such a name counts as unchosen, so each file replaces only what came from its own path.

**Rejected.** Refusing the command would also refuse two folders that each have a `notes.txt`.

**Cost.** None.

**Test.** `tests/end_to_end/test_syncs.py`: `test_namesakes_with_rare_endings_do_not_replace_each_other`. It failed before the fix.
