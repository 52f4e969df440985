# A merged listing showed its old title in a network of level 1

**Found by** the tester of merges, a model, beside real peers of 0.5.0. [Merging part by part](../merging-part-by-part.md) had caused it.

**How it showed.** A backup with a borrowed title was restored into a network that still had peers of 0.5.0. It showed the overwritten title, also after their upgrade and a second restore.

**Cause.** Only the writer heeded the level. Version 0.5.0 drops lenders and the stamps of parts, and the listing then counts as giving every part.

**Fix.** At level 1 a restore refuses such a listing, and a merge makes none.
Letting a second restore add the stamps to a stored listing would mend it afterwards. But any guest could then put an earlier title back on each listing from level 1.

**It stayed open for hand-ins.** The tester of the operator's tools, a model, had a side of level 2 rejoin a network with holders of 0.5.0. A hand-in passes no such check, so a borrowed title was lost for good, in 2 of 2 runs.

We tried keeping such a record in the `not-merged` file, and a restore at level 2 then gave everything back. But until someone ran that, the network also lacked the listing's own edits, and served a thumbnail that had been withdrawn. That is worse, so we undid it. Handing it in as well would not help, since a second restore mends nothing.

**Not covered.** A restore at a peer of 0.5.0 cannot refuse.

**Gone** with level 1, which [0.7.0 no longer speaks](../one-new-level.md). The refusal and its test went too.
