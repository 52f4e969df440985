# A merged listing showed its old title in a network of level 1

**Found by** the tester of merges, a model, beside real peers of 0.5.0. [Merging part by part](../merging-part-by-part.md) had caused it.

**How it showed.** A backup with a borrowed title was restored into a network that still had peers of 0.5.0. It showed the overwritten title, also after their upgrade and a second restore.

**Cause.** Only the writer heeded the level. Version 0.5.0 drops lenders and the stamps of parts, and the listing then counts as giving every part.

**Fix.** At level 1 a restore refuses such a listing, and a merge makes none.
Letting a second restore add the stamps to a stored listing would mend it afterwards. But any guest could then put an earlier title back on each listing from level 1.

**A second way.** The tester of the operator's tools, a model, had a side of level 2 rejoin a network with holders of 0.5.0. The hand-in passed no such check, so the title was lost for good.
Now it keeps such a record in its `not-merged` file, for a restore once level 2 is open. Until then the network has nothing of that record from this side.
A peer that has just rejoined is at level 1 whatever its network is, so it judges only once it has routes and its store has synced.

**Not covered.** A restore at a peer of 0.5.0 cannot refuse.

**Tests.** `Forks.NoListingOfAnEarlierLevelBorrowsAText`, and `Forks.AHandInKeepsABorrowedTextAsABackupOnlyAtAnEarlierLevel`.
