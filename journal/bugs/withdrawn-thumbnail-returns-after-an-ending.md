# A thumbnail that an edit had withdrawn came back (open in part)

**Found by** the tester of the clients, a model. Its listing was replaced or removed before the next sync, and the picture was published again.

**Cause.** After an ending only the note knows of a withdrawal, and an edit does not change the note.

**Fix.** `publish --replace` and `remove` bring the note up to date before they end a listing.

**Still open.** The page, Python and HTTP end listings without notes. That needs the withdrawal in the tombstone. `test_a_withdrawal_outlasts_a_removal_by_another_client` is expected to fail.

**Cost.** Such a rescan is sent twice, since its note must come between.

**Tests.** `test_a_withdrawal_that_no_sync_has_seen_outlasts_its_listing`.
