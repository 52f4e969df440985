# A repeated `init` gave a network two rival stewards

**Found by** the tester of the operator's tasks, a model. The key had been moved off the machine, so `init` made another. A peer that had already joined obeyed no order.

**Cause.** `init` kept the invite, but signed a new first order.

**Fix.** The first order stays with the invite, and `init` says so. It refuses a `--steward-key` that holds another key.

**Test.** `test_a_repeated_init_keeps_the_steward_with_the_invite`.
