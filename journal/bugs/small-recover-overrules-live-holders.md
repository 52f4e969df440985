# A small `recover` erased what the missing peers had acknowledged since (fixed unless all of them restart)

**Found by** reading, while fixing [an unfinished recovery](restart-revives-an-unfinished-recover.md). A recovery of under half of the ring draws no root. If the missing peers return and work on before they hear of it,
its epochs outrank theirs when they do, and they deleted their copies.

**Fix.** Copies can be merged, so they now are. A peer that has served a range in this run, and learns an epoch that has leapt over its own, notes the copy as *overruled*.
It writes the copy to the range in pages, and deletes it only afterwards. Versions begin with their epoch, so whatever was written after the recovery wins. [A fence](restart-revives-an-unfinished-recover.md) had been tried before, and failed.

**What remains.**

- From the recovery's taking effect until the pages are saved, answers lack those writes. No rule can prevent that, since the recovered side cannot know of them.
- A holder that has restarted since it served hands in nothing. It cannot be told from an old disk, which would bring back images whose removal was lost with the dead holders. So the writes are lost if all the holders restart before they hear.
- A copy that is stale, an hour after it last served, is given up. That also bounds the wait for a full range.

**Cost.** Each overruled holder sends its whole copy once, as background writes. If both sides have served for over an hour, postings of removed images can return. The note of a range has a new field.

**Tests.** `Seeds/SmallRecovery.*`, whose first case was the expected failure `Invitations.WouldKeepASmallRecovery…`. `WouldKeepItIfAllOfThemRestart…` is the expected failure that remains.
On real peers, `test_holders_that_a_recover_took_for_dead_hand_in_their_copies`, which I saw fail without the fix. The mutation is `overruled-copy-is-deleted`.
