# A slow save discarded text

**Found by** the tester of the web page, a model.

**How it showed.** It closed whatever dialog was open when its answer came.

**Cause.** The answer did not know which edit it belonged to.

**Fix.** A save closes only its own dialog, and only if nothing was typed since. Saves and removals are sent one at a time.

**Cost.** None.

**Test.** `tests/web/test_failed_writes.py`: `test_a_slow_save_discards_nothing_that_was_typed_meanwhile`. It failed before the fix.
