# Hard links of one file shared one past

**Found by** a tester of the fixes to syncs, a model. Some cases were caused by [the fix for links](a-link-counts-as-a-move.md).

**How it showed.** Two hard links of a file were both published, and one was renamed. It was skipped as removed if the other was deleted and its name removed, or was rescanned and replaced.
The sync named it, but removing its old name then unpublished the picture. And a renamed one whose name was removed could be published again.

**Cause.** The cache had one note for each inode, which the first path owned. Once that path no longer held the inode, any other link took the note for its own. A link that did not own it had none that followed a rename.

**Fix.** Each link has a trail of its own (`FileTrails`). A file at a new path continues the trail of the one link that has left its path, and is a new link if none has.
A link that has moved with its folder is known by that folder and its name. If several links remain that it may be, and they differ in a removal or in their texts, the file fails, and its old names stay.

**Not taken.** Asking the folder's note first. That is wrong for files that swap names within a folder.

**What is left.** [Links that swap paths](twins-that-swap-paths.md) look unmoved. A cache from before the fix has a trail for the first link only, until the others are next written.

**Cost.** Some 45 bytes more in the cache for each file, which older versions pass over. A few more `statx` calls for each file, and one for each link of a file that has moved.
Links that are all renamed between two syncs may have to be given alone.

**Tests.** `tests/system/test_links_beside_renames.py`. Its five cases of hard links that were expected to fail now pass.
