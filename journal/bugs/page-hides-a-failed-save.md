# The page hid a failed save

**Found by** the tester of the web page, a model.

**How it showed.** The error went into a closed dialog, or another listing's, under an earlier "Saved".

**Cause.** The one dialog was the only place for it.

**Fix.** The failure is shown on the page, with the listing's name, until that listing is saved or the notice is dismissed.

**Cost.** None.

**Test.** `tests/web/test_failed_writes.py`: `test_a_save_that_fails_after_its_dialog_was_closed_is_reported`. It failed before the fix.
