# An acknowledged block was in force nowhere after one crash

**Found by** the tester of the members, a model. With peers 100 ms apart, the one that had said "Blocked." was killed, and the four others went on returning the image.

**Cause.** An order was acknowledged once it was on one disk.

**Fix.** The peer waits until two other holders have the same orders and key, and say that those are synced. Its own order to be a sponsor is exempt.

**Cost.** About 100 ms for an order that closely follows another. Where fewer than three holders answer, an order is `busy`, though it is in force at those. A holder of version 0.5.0 counts before it has synced.

**Tests.** `AnAcknowledgedOneIsOnThreeDisks` and `TwoHoldersThatHaveLongBeenCutOffAcknowledgeNoneButCanInvite`.
