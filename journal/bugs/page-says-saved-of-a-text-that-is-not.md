# The page said "Saved", and the unwanted title stayed

**Found by** the tester of the web page, a model.

**How it showed.** A save failed but took effect. The old title was typed back, and nothing was sent.

**Cause.** Fields were compared with their values when the dialog opened.

**Fix.** Fields that were sent and not confirmed are sent again with each save of that listing, and a dialog that is opened later shows
them.

**Cost.** None.

**Test.** `tests/web/test_failed_writes.py`: `test_a_text_that_is_typed_back_after_a_failed_save_is_saved`. It failed before the fix.

**Later.** This fix lost work beside a second tab, and was [replaced](../page-writes.md).
