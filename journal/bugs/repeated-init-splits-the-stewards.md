# A repeated `init` gives a network two rival stewards

**Open.**

**Found by** the tester of the operator's tools, a model, on real peers.

**How it showed.** The steward's key was moved off the machine, one peer joined, the founder stopped before the founding, and `init` was repeated. The saved key was then no steward's. The early peer went on returning a blocked image while all said `healthy`, and `steward close` cut it off. It showed in 3 of 3 runs.

**Cause.** `init` makes a new key, and signs a new first order under the same invite. `Ledger::add` keeps whichever came first, and nothing reports the rival.

**Not yet tried.** Keep the earlier first order with the earlier invite.

**Test.** `test_a_repeated_init_leaves_one_steward_after_the_key_was_put_away` is expected to fail.
