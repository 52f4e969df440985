# A rotten file replaced the sound picture if its folder had moved

**Found by** a tester of the fixes to syncs, a model. It is a gap in [the guard against rot](unseen-damage-replaces-the-sound-picture.md).

**Cause.** An image's length was noted under its path, while a chosen name replaces from any path. And a move is just when a file that rotted on its disk is first read again.

**Fix.** The guard's signs are noted without the folder: the length of a compressed file, and the length, time and name of any other.

**Failed attempt.** Dropping the path from every noted length. Another rule uses those to tell where a picture may have moved, and then kept an image that a manifest's row was to replace.

**What is left.** A cache of 9d7d5af has no lengths, so the first sync after an upgrade is as unguarded as one without a cache. The README says so.

**Cost.** None known.

**Test.** `test_a_rotten_file_fails_although_its_folder_has_moved` in `tests/system/test_copies_and_links.py` failed without the fix.
