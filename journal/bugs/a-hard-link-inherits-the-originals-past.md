# Hard links of one file share one past

**Found by** a tester of the fixes to syncs, a model. **It is open.** Some cases were caused by [the fix for links](a-link-counts-as-a-move.md).

**How it shows.** Two hard links of a file are both published, and one is renamed. It is skipped as removed if the other was deleted and its name removed, or was rescanned and replaced.
The sync names it, but removing its old name then unpublishes the picture. And a renamed one whose name was removed can be published again.

**Cause.** The cache has one note for each inode, which the first path owns. Once that path no longer holds the inode, any other link takes the note for its own. A link that does not own it has none that follows a rename.

**Not taken.** Neither was tried.
- Asking the folder's note first. That is wrong for files that swap names within a folder.
- A note for each link. At a new path, only a look at all the old ones tells which link has moved, and nothing does if two have. That is a new mechanism, and each earlier one brought bugs.

**Way round.** Use copies or symbolic links. Give a skipped file alone, and remove a returned name again.

**Cost.** None, since nothing was changed.

**Tests.** The five cases of hard links in `tests/bugs/test_links_beside_renames.py` are expected to fail. Their controls, with copies, pass.
