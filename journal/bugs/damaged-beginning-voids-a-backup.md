# One flipped bit in a backup's first 16 bytes, and nothing was restored

**Found by** the tester of the operator's tools, a model.

**How it showed.** 0 of 20 images were restored, though every item was whole. For the last of those bytes, the message blamed a newer Mosaic.

**Cause.** The reader looked for no frame unless the beginning, which has no checksum, was exact.

**Fix.** A file with any whole frame is a damaged archive, so a later format must change the frames' mark. An empty file no longer stops the restore of the others either.
`mosaic backup` still overwrites only a file that begins as a backup, since a tar file may have one within it.

**Cost.** A file that is no backup is read to its end before it is refused.

**Test.** `ArchiveFile.AChangedByteIsNoticedAndCostsOneItemAtMost`, and `test_flawed_files_are_named_and_their_whole_parts_restored` in `tests/system/test_backups.py`.
