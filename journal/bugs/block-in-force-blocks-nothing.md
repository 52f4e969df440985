# A signed block was said to be in force, and blocked nothing

**Found by** the tester of the members, a model. An earlier block of the image had been lifted while this one was being signed.

**Cause.** An order takes its place when it is drafted, so it sorted before the lifting.

**Fix.** A peer fetches the orders that it has missed before it drafts or takes one. It tries the order on a copy of its ledger, and refuses it unless each subject gets the wanted state. It checks again before it acknowledges.

**Cost.** A copy of the ledger for each order, which is about 4 MiB at most.

**Tests.** `ABlockThatALaterLiftingUndoesIsRefused`.
