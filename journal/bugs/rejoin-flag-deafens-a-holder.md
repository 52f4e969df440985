# A holder that ran with `--rejoin` later followed a lone side's orders

**Found by** the tester of the orders, a model. The holder had been accepted as it was. When a peer of its invite was recovered alone, it went on returning an image that the live network blocked. No release has this bug: it came with the first fix of [a lone closing](lone-side-closes-the-live-network.md).

**Cause.** Two parts decided whether to change sides. The DHT did so once, at the start, and the orders at any time of the run.

**Fix.** Only the DHT decides. The lobby tells it of a contact in another lineage, which it cannot hear under another key. Orders change sides in the next run, whose store has no lineage. Those that are brought along wait in the file `orders`, so a stop loses none.

**Cost.** A folder that the other side does not admit now sets its records aside before it exits with 6. They wait there for a new invite.

**Test.** `PartedLineages.AHolderThatHadNoNeedToRejoinStaysThoughItsContactPartsLater`.
