# A thumbnail that an edit had withdrawn came back

**Found by** the tester of the clients, a model. Its listing was replaced or removed before the next sync, and the picture was published again.

**Cause.** After an ending only the sync's note knew of a withdrawal. An edit does not change the note, and the page, Python and HTTP end listings without one.

**Fix.** A tombstone says whether it ended a withdrawn listing, and one that overwrites it says so again. The first holder refuses a removal that would forget it. `/mine` shows it, and the sync heeds it. The commands also update the note, which is all that works at peers of 0.5.0.

**Rejected on paper.** A list of the withdrawn names in a tombstone of all names. The catalogue has a copy for each name, so that grows with the square of their number. One flag is enough, since the sync heeds any withdrawal of the image.

**Caused by the fix,** and found by its tester, a model: an old name's tombstone withdrew a thumbnail that `--force` had restored, once the file returned after `--delete`. A flag now counts only if the image has no later listing or ending without it. `test_a_restored_thumbnail_returns_with_its_file` shows it.

**Cost.** Up to 5 bytes in a tombstone.

**Tests.** `test_a_withdrawal_that_no_sync_has_seen_outlasts_its_listing` and `test_a_withdrawal_outlasts_a_removal_by_another_client`.
