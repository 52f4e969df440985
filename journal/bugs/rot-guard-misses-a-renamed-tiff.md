# The guard against rot missed a TIFF that was renamed

**Found by** a tester of the fixes to syncs, a model. It is a gap in [the fix for a moved folder](rot-guard-misses-a-moved-folder.md).

**How it showed.** A TIFF with a name from a manifest rotted and was renamed. `--replace` put it in place of the sound picture.

**Cause.** Such a file was known by its length, time and file name.

**Fix.** Its inode may stand for the file name. A rotten file that is copied to another name is still not known.

**Not taken.** Length and time alone, which different scans that were copied together can share.

**Cost.** One more line in the cache for each image of a TIFF, BMP or JPEG 2000.

**Test.** `test_a_rotten_tiff_fails_although_it_was_renamed` in `tests/system/test_files_that_moved_on.py` failed without the fix.
