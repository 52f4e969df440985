# The page forgot which files had failed

**Found by** the tester of the web page, a model.

**How it showed.** Another batch or a reload took away their names and "Retry".

**Cause.** The report belonged to one batch, in memory.

**Fix.** Files that are not published stay in the report until they are, or it is dismissed. The tab keeps their names through a reload.

**A first attempt** saved the names when the page was left, which also wrote them back after the tab's storage had been cleared.

**Cost.** None.

**Test.** `tests/web/test_failed_writes.py`: `test_files_that_failed_stay_listed_through_another_batch_and_a_reload`. It failed before the
fix.
