# A link that was synced first took the original's place in the cache

**Found by** a tester of the fixes to syncs, a model. It was mostly caused by [the fix for links](a-link-counts-as-a-move.md).
It is fixed for symbolic links, and [**open for hard links**](a-hard-link-inherits-the-originals-past.md).

**How it showed.** A folder of links was synced before the originals. A renamed original then got the link's texts, lost its removal by name, or was skipped because the link's name had been removed.

**Cause.** The first path to be published owns an inode's note, and a symbolic link was known by its target's inode.

**Fix.** A symbolic link is known by its own inode, so it shares nothing with the original. A folder is still known through a link to it.

**Cost.** A symbolic link that is made anew under another name is a new copy, so a removal by its old name does not follow it. One that is renamed is followed.

**Tests.** The four cases of symbolic links in `tests/system/test_links_beside_renames.py` failed without the fix.
