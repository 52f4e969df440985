# After a rename, a sync skipped pictures that nobody had removed

**Found by** the tester of the fixes, a model. This file has two finds.

| how it showed | cause | fix |
| --- | --- | --- |
| A picture was renamed, synced, and later removed. A new picture at its first path was skipped as its rescan. | The path's last state counted, although the picture was known to have left it. | An image that was seen to move to another file while it was published no longer counts for the path, unless that very file has come back. |
| A file was renamed, and a newcomer at its path was given alone with `--replace`. The next sync skipped the renamed file, if it also had an older name. | The network does not tell a replaced listing from a removed one, and the cache noted a replacement only once it had taken all of the image's names. | The cache notes each listing that a command replaces. The note lapses when that listing is written again. |

**What is left.** If the removal comes before the sync that sees the move, a new picture at the old path is still skipped and named: that is also the history of a removed scan that is set aside and made again.
Conversely, a rescan that is saved as a new file at a path which the picture had left before its removal is now published, like one in any other new place.

**Cost.** One more line in the cache for each replaced listing.

**Tests.** `tests/system/test_skips_after_a_rename.py`. Its `bug` cases and the one with a renamed folder failed without the fix. The last two tests guard removals that must still hold.

**Outcome.** Closed by [the sync that does not guess](../sync-as-a-plan.md). A new picture is skipped only if it has both the name and the look of a removed one. With one of the two, it fails and says what to do.
