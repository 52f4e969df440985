# A reload lost an edit that was not saved, without a word

**Found by** the tester of the web page, a model.

**How it showed.** During an outage, the dialog was closed at "Saving…", and the page reloaded. The text was gone. So was the notice of a failed save.

**Cause.** Only batches of files asked before a reload and kept their report.

**Fix.** `unsaved.js` keeps edits and removals in the tab's storage while they are under way or have failed. The browser asks before it leaves one that is under way.

**Cost.** None.

**Test.** `test_an_unsaved_title_and_its_warning_stay` in `tests/web/test_failed_writes.py`.
