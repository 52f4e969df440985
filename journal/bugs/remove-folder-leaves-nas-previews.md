# Removing a folder left what had been published from its bins

**Found by** a tester of the fixes to syncs, a model.

**How it showed.** Previews that an earlier version had published from `@eaDir` were still found after `mosaic remove share`. And a publish
left out a folder of the user's own named `Recycler` without a word.

**Cause.** `remove` shared the new list of folders to leave out with `publish`.

**Fix.** `remove` enters those folders. It removes an image there only if one of its listings is named after that folder, since a bin or a
snapshot also holds pictures that were moved, and are published from elsewhere. The other files are named as ignored. `publish` and `search`
name each folder that they leave out.

**Cost.** `remove` reads every file in the bins and snapshots.

**Test.** `tests/system/test_renumbered_and_rescanned.py`: `test_removing_a_folder_removes_what_was_published_from_its_bins` and
`test_a_folder_that_is_taken_for_a_bin_is_named`. It failed before the fix.
