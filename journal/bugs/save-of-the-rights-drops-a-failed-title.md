# Saving the rights dropped the warning and the draft of a title that had failed

**Found by** the tester of the web page, a model.

**How it showed.** A save of the title failed. After a save of the rights alone, the page said only "Saved".

**Cause.** The page kept one failure for each listing, and any success ended it.

**Fix.** A failure has a draft for each field, and a save settles only the fields that it sent. Two failures join their drafts.

**Cost.** None.

**Test.** `test_an_unsaved_title_and_its_warning_stay` in `tests/web/test_failed_writes.py`.
