# The page overwrote another tab's newer title, and said "Saved"

**Found by** the tester of the web page, a model.

**How it showed.** A longer title was saved in one tab. In another, one letter of the old title was corrected, and the longer one was gone.
"Edit again" did the same, and so did typing the old title back after a failed save.

**Cause.** The dialog began from the list, which may be old, and its `PATCH` had no condition.

**Fix.** A save reads the listing, and replaces only texts that the user has seen or sent. Any other is quoted in the dialog, and the next save replaces it.
The `PATCH` carries the version that was read, as `seen`, so an edit between the two is noticed too.

**Cost.** One read for each save.

**Test.** `test_a_newer_title_is_shown_before_it_is_replaced` in `tests/web/test_other_tabs.py`.
