# The page said "Removed" when nothing was

**Found by** the tester of the clients, a model.

**How it showed.** A sync replaced `a.jpg` by a rescan while the page was open. "Remove" then said "Removed a.jpg." and showed an empty list, but the rescan was still published.

**Cause.** The page ignored the count in the peer's answer.

**Fix.** If it is 0, the page says that nothing was removed, and fetches the list again. It does not remove the newer picture, which the user has not seen.

**Tests.** `test_a_picture_that_was_replaced_meanwhile_is_not_called_removed` in `tests/web/test_failed_writes.py`. It failed before the fix.

**Cost.** One more reading of the catalogue after such a removal.

**Later.** A tester, a model, kept the page open while a sync moved the listing to a newly signed URL. "Remove" said "Removed", since no picture had that name any more. 0.5.0 has it too.
After a removal of nothing, the page now also reads the image's own listings, and warns if it has one that the list lacks. One that the list has is a twin, and the removal may then be our own earlier try.
`test_a_picture_that_was_renamed_meanwhile_is_not_called_removed` failed before.
