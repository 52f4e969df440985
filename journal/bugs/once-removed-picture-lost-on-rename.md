# A picture that was once removed and put back was lost when its file was renamed

**Found by** a tester of the fixes to syncs, a model.

**How it showed.** It was skipped under any new name, and renumbering with `--replace` then took its last listing. The fix of
[moved-file-comes-back](moved-file-comes-back.md) brought this; it was never released.

**Cause.** A record keeps the publisher's tombstone for good, and the sync took that for the image's present state.

**Fix.** A removal is over if the image has a listing of ours, or had one until this command replaced it. The cache notes whether the
tombstone was there before that replacement, so that a first removal after it still counts. The peer reads `unless_removed` as before, so
such a page is sent without it.

**What is left.** The record does not give the tombstone's version. So for a picture that was removed before, a second removal is missed if
it comes between the sync's look and its write under a new name, or after this machine has replaced the last listing. The picture is then
published again. This is from reading, and was not run.

**Test.** `tests/system/test_renumbered_and_rescanned.py`: `test_a_picture_that_was_put_back_survives_renumbering` and
`test_a_folder_that_was_put_back_is_synced_under_a_new_prefix`. It failed before the fix.

**Cost.** More notes in the cache. It changes only the commands, and no format of the peers. Its time was not measured.
