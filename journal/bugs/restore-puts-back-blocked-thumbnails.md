# A restore put back a thumbnail that a block had erased

**Found by** the tester of recovery, a model.

**How it showed.** An image was backed up, blocked, restored and unblocked. Its thumbnail was served again.

**Cause.** The merge took the erased thumbnail for a missing one, and the eraser looks for such writes only every 5 minutes.

**Fix.** The route drops blocked thumbnails from the items. It also brings back no blocked listing, since a publish of it would be refused.
A hand-in does not pass this route, and still relies on the eraser's rounds.

**Cost.** Each item is copied once more.

**Test.** `test_a_restore_leaves_a_blocked_image_without_its_thumbnail` in `tests/system/test_backups.py`.
