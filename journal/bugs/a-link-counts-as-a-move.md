# A hard or symbolic link counted as a move

**Found by** a tester of the fixes to syncs, a model. It was caused by [the fix for moves](moves-were-known-for-one-sync-only.md).

**How it showed.** After a folder of links was synced, the originals' next sync undid a removal by name, dropped texts, or let a rotten file replace the sound picture.
`--no-thumbnails` on the links withdrew the originals' thumbnails.

**Cause.** A known inode at a new path was taken for a move. The cache held only hashes of paths, so nothing could look at the old one.

**Fix.** Nothing has moved while the old path still holds the file. The cache keeps each inode's last path. While the inode is still there, another path neither reads nor overwrites
what is noted of it, and so is treated just as a copy. And a picture has left a name only if the old path [no longer has that picture](copy-given-alone-marks-the-original-as-moved.md).

**Not taken.** Ignoring the inode of any file that has several links. One backup by `cp -al` would then end the following of moves for a whole collection.

**Cost.** The cache holds each file's path twice, in plain text and in memory, so it reaches its limit with fewer files. Older versions pass over those words. The time was not measured.
A path with a line break is not kept, so a link to it can still count as the same file. A file that leaves a hard link behind when it moves counts as copied.
A link that was [synced first](a-link-synced-first-takes-the-originals-place.md) still misled the cache, and [hard links](a-hard-link-inherits-the-originals-past.md) still can.

**Tests.** The four tests of links in `tests/system/test_copies_and_links.py` failed without the fix, for both kinds. `tests/end_to_end/test_muddled_syncs.py` now also publishes copies and links between its steps.
