# A rejoining peer's change of stewards revoked the live network's blocks

**Found by** the tester of the orders, a model.

**Cause.** Only expulsions stayed behind, but a change of stewards also ends whatever it does not list.

**Fix.** A peer that changes sides sets aside all orders but the first, takes the network's, and then adds those of its own that fit. A change of stewards never does.

**Cost.** The orders of the lone side's new stewards stay behind too. The log names each.

**Test.** `PartedStewards.APeerThatRejoinsRevokesNoOrder`.
