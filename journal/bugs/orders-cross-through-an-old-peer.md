# Orders cross between the sides of a recovery through a peer of version 0.5.0

**Open.** **Found by** the tester of the orders, a model. With one such holder, a lone side's closing made 7 of 9 live holders exit.

**Cause.** That version takes orders from any peer, and names no lineage.

**Why it stays.** Upgraded peers must heed it, since a steward may have given the order there, and an order does not say where it was given. They must also answer it, since an old newcomer asks in the same way, before it has a key. The bug ends with the last peer of 0.5.0.

**Test.** `PartedLineages.OrdersDoNotCrossThroughAPeerThatNamesNoLineage`, an expected failure.
