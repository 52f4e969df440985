# One damaged row discarded its whole segment

**Found by** the project's own review, in [the store](../store.md). The tester of the core, a model, then showed it as a loss on real peers, with four flipped bits.

**How it showed.** In the store's test, one changed byte cost a whole segment, and a damaged tree of centres cost its whole list. Other
holders supply them again, but the last copy of a range would lose up to 2 million postings for one.

**Cause.** A segment's indexes cannot be trusted after damage, and nothing else could read its rows, though each has its own checksum.

**Fix.** The intact rows of a damaged segment are merged into a new tail, at once, and a checkpoint is asked for. Until that has written
them, the old segment stays in every manifest, so a power cut loses nothing more. It also counts among a merge's other segments, so that
no tombstone that hides one of its rows is dropped. A segment whose tree is lost is opened only to be salvaged.

**Not taken.** Salvaging in the background would spare the peer's thread. But a range could then be rebuilt, and serve complete answers, before the rows were back.

**What remains.** Damage to a segment's trailer, 56 bytes, still costs the segment. The directory of a file of values is not salvaged either.

**Cost.** The peer's thread reads the whole segment, and its rows are in memory until the checkpoint. That was not measured at the largest size.

**Tests.** `StoreDamage.ADamagedRowCostsOnlyThatRowWheneverThePowerFails` and `ADamagedTreeCostsNoPosting`. Both failed without the fix.
