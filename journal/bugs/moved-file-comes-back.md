# A removed picture and a withdrawn thumbnail came back with a renamed folder

**Found by** the tester of the clients, a model.

**How it showed.** The next sync published both under their new names.

**Cause.** Removals and withdrawals were looked up by name.

**Fix.** The sync asks the image's record, which keeps the publisher's tombstones and its listings under any name. A rescan of a removed
file has another id, so there the cache tells what the path held last. It is skipped too, unless an earlier scan is still listed, which
shows that only a bad scan was removed.

**A bug that the fix brought.** A record does not tell a replaced listing from a removed one. When files were renumbered and synced with
`--replace`, each picture was replaced under its old name, and then skipped under its new one. It was found by reading the change. The cache
now notes which images this command has replaced, and whether their thumbnails were withdrawn, until they are saved again. An image that another
machine replaced is still skipped, and named. `test_renumbered_files_are_not_taken_for_removed_ones` failed before that.

**What cannot be told.** A file that is both changed and moved between two syncs, or changed after the cache was deleted, has nothing in
common with the removed image, of which the network keeps no features.

**Cost.** An unrelated picture that takes a removed file's path is skipped, and named, until it is given alone.

**Test.** `tests/end_to_end/test_syncs.py`: `test_removals_and_withdrawals_follow_a_renamed_file`.
`test_a_sync_does_not_bring_back_what_was_removed` used to assert that the rescan is published, and now asserts that it is not. It failed
before the fix.
