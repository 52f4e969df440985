# The page's publish overrode a change made after its confirmation

**Found by** the tester of writes, a model, by reading.

**How it showed.** An edit or a removal made elsewhere was undone, if it came just after a long batch was confirmed, or during the upload.

**Cause.** The page read the versions after the confirmation, and compared them itself, before the upload.

**Fix.** It reads them before, and the network compares. See [the page's writes](../page-writes.md#files-that-are-sent-late).

**Test.** `tests/web/test_other_tabs.py`: `test_a_change_just_after_the_confirmation_stays_until_it_is_overridden`. `Preconditions.NoEditOrRemovalDuringSuchAPublishIsUndone` tries every step.
