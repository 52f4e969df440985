# Removing a folder left the earlier scans of its files

**Found by** a tester of the commands, a model, as a lead. After a rescan without `--replace`, `mosaic remove scans` succeeded, and searches still found the earlier scan.

**Cause.** A file stood only for the images that it holds now.

**Fix.** For a file of a folder, the other images of its names go too, if the cache says that they were published from that path. Any other may be an unrelated
namesake, so it stays, and the command says so. A file that is named itself takes no earlier scan along: that is how a bad scan is removed.

**Cost.** One more read of the catalogue for each file that is removed.

**Test.** `test_removing_a_folder_removes_the_earlier_scans_of_its_files`. It failed before the fix.
