# After `--no-thumbnails`, an old name still served the thumbnail

**Found by** the tester of the fixes, a model.

**How it showed.** A file was renamed, and later rescanned or had the thumbnail of its new name withdrawn. `publish --no-thumbnails` exited with 0, and the old name's thumbnail was still served.

**Cause.** Old names were only withdrawn for the file's present pages, and only while one of those was written. An unchanged or skipped file wrote nothing, and nothing led from a file to its earlier scans under other names.

**Fix.** The cache notes each image's earlier scans, and hands them on at a rescan. With `--no-thumbnails`, every file looks for its old listings that still have a thumbnail, and withdraws those first.
They are its pages' under names that they have left, and its earlier scans' under any name that it has had. A twin's own listing is spared.

**The fix withdrew too much,** as the tester of the clients' fixes, a model, showed. Where a folder or a path served for one batch after another, the earlier works passed for earlier scans, and lost their thumbnails.
The file must now also be a `copy` of the scan, which costs a search for each that still has a thumbnail. The three tests of thumbnails in `test_paths_that_serve_many_works.py` failed for the tester.

**What is left.** A scan that was replaced before the fix, or before the cache was deleted, or of which the file is no `copy`, is not known as the file's. Nor is one whose rescan was removed, since no search returns that, as the same tester showed. Two tests are expected to fail. Remove its old name, or withdraw its thumbnail on the page.

**Cost.** One line in the cache for each rescan. A sync with `--no-thumbnails` reads one more record for each earlier scan, and also withdraws the thumbnail of one that stays for want of `--replace`.

**Tests.** `tests/system/test_thumbnails_under_old_names.py`. All but its controls and `test_other_files_keep_their_thumbnails` failed without the fix.

**Outcome.** Closed by [the sync that does not guess](../sync-as-a-plan.md). A rename leaves no old name, and `--no-thumbnails` finds earlier scans by their look. Both open cases pass.
