# Later pictures at a path lose their thumbnails to one that has moved away

**Found by** a tester of the fixes to syncs, a model. It stayed open until the outcome below. It came back with [the fix for a copied folder](rescan-after-a-copy-was-synced-gets-a-thumbnail.md).

**How it shows.** A picture moves to another folder, keeps its name, and has its thumbnail withdrawn there. Unrelated pictures at its old path then get no thumbnail, without a word. Giving such a file alone with `--force` brings it.

**Cause.** Any withdrawn namesake that the path has ever held may be the new picture's earlier scan.

**Not taken.** Passing over one that is now listed from another folder. A rescan in a folder whose copy was synced has the same history, and would show a withdrawn thumbnail. That is the worse mistake.

**Cost.** None, since nothing was changed.

**Test.** `test_new_pictures_at_the_old_path_have_thumbnails` in `tests/system/test_files_that_moved_on.py` is expected to fail.

**Outcome.** Closed by [the sync that does not guess](../sync-as-a-plan.md). A withdrawal follows the picture, its look and its listed name, and no longer a path's past. The open case passes.
