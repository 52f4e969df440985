# A change of stewards revoked a block that three cut-off holders had acknowledged

**Found by** the tester of the orders, a model. The other six of nine took the change 30 s later.

**Cause.** The change needed any three holders, who need not overlap the three that saved the block.

**Fix.** It needs the same orders at all listed holders but two. Asking a majority for every order would overlap too, but would stop blocks in a network with many peers off.

**Cost.** One request to each holder. While three are silent, as after most recoveries, `steward set` needs `--drop-unknown`.

**Test.** `Orders.TheStewardsAreNotChangedWhileSilentHoldersCouldHaveAcknowledgedOne`.
