# A restore sent one publisher's images one at a time

**Found by** the tester of recovery, a model.

**How it showed.** 300 images took about 100 s to restore, and under 2 s to publish.

**Cause.** `catalogue_image` checked only a name's length, and a listing's is the same. Its publisher's tag was taken for the image's key, so all waited for one mutex.

**Fix.** It checks the kind too.

**Cost.** None.

**Test.** `test_one_publishers_images_are_restored_side_by_side` in `tests/system/test_backups.py`.
