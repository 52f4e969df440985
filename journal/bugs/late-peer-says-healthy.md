# From 96 peers on, a peer that started during an outage said `healthy`

**Found by** the tester of large networks, a model, on 120 real peers.

**Cause.** A new run never hears of peers that have gone. A large network counted a holder that it did not know as a live copy, since its news might be late.

**Fix.** An unknown holder counts as no copy. In a large network it still makes no range count as broken, so late news can give `degraded` for a moment, and not `unavailable`.

**Not taken.** Accepting the tombstones of strangers that a route names. That would also name the gone, which such a peer still cannot, but refusing those tombstones is what lets peers forget them.

**Cost.** None.

**Test.** `Teams.APeerThatStartsDuringAnOutageCountsNoDeadHolder`, which failed before. The slow count in `CopyCounter.AgreesWithAFreshCountThroughRandomChanges` follows the new rule.

**Expected to fail.** `Teams.APeerThatStartsDuringAnOutageNamesTheGone`.
