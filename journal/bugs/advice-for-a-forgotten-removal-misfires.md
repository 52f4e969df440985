# The advice for a removal that the cache had forgotten misfired

**Found by** a tester of the fixes to syncs, a model. It was caused by [that refusal](removed-file-changed-and-moved.md).

**How it showed.** Given alone to `publish`, a refused `box/1.jpg` was listed as `1.jpg`. Given to `remove`, it was kept out, but the command said that it had failed.

**Cause.** The refusal came before the cache noted anything of the file.

**Fix.** The cache notes the refusal and the name. `publish` uses that name, and `remove` succeeds for such a file.

**Not taken.** Advising `--name`. That makes it a chosen name, under which `--replace` removes other folders' namesakes.

**Cost.** Two lines in the cache for each refused file. A `remove` of one file that finds no listing now loads the cache, which takes seconds if that knows millions.

**Tests.** `test_a_refused_file_that_is_given_alone_gets_its_folders_name` and `test_removing_the_file_as_advised_succeeds` in `tests/system/test_advice_of_syncs.py` failed without the fix.
