# "Retry" undid a correction

**Found by** the tester of the web page, a model.

**How it showed.** A publish took effect and lost its answer. Its title was corrected, and the retry put the first one back.

**Cause.** The retry repeated the request as it was.

**Fix.** The retry carries the edits that this page has saved for that image and name since, and does not undo its removal. An edit made
elsewhere is not known to the page, so there the retry is simply the later write.

**Cost.** None.

**Test.** `tests/web/test_failed_writes.py`: `test_a_retry_does_not_undo_a_later_change`. It failed before the fix.

**Later.** This fix lost work beside a second tab, and was [replaced](../page-writes.md).
