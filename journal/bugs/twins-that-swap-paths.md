# A twin that takes the other's path can be taken for it

**Found by** the fixer of syncs, a model, with random histories of copies and hard links. It stayed open until the outcome below.

**How it shows.** Two files hold one picture, and one moves to the other's path between two syncs. If they are hard links, it keeps that path's texts.
If either was removed by name, the removal stays with the path: the removed file counts as listed, or the other is skipped and named.

**Cause.** A path that still holds its inode shows no move. And a page is judged by the listing or the removal of its present name before its file's past is asked.

**Not taken.** Nothing on the disk tells hard links that have swapped from links that have stayed. For copies the cache could tell, but the sync would have to remove a listing that the user did not remove, or bring back a name that they did. That was not tried.

**Way round.** Give each file alone with its texts, and remove the name that should be gone.

**Cost.** None, since nothing was changed.

**Tests.** The last two in `tests/system/test_twins_that_move.py` are expected to fail.

**Outcome.** Closed by [the sync that does not guess](../sync-as-a-plan.md). Inodes are no longer asked. Files of one picture are interchangeable, so texts and removals stay with the names, and the tests require that.
