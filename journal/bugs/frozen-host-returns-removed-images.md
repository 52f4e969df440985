# Four virtual machines of one suspended host returned removed images

**Found by** the tester of suspected bugs, a model, in 4 of 6 runs on sixteen machines without labels. The manual excepted the case, but promise 3 does not.

**Cause.** Any four machines were a quorum of clocks, and a search asked the nearest. Records rested on that proof, as lookups did.

**Fix.** Records are always confirmed, and lookups are too unless the proof spans two named regions. [The decision](../confirming-again.md) has the options and the cost.

**Tests.** `ProofRules.MachinesWithoutLabelsProveNothingHoweverMany` and `ProofRules.OtherServicesAreConfirmedBesideAProof…`.
The mutations are `no-label-is-a-region`, `near-clocks-prove` and `records-rest-on-leases`.
A case of four machines in `test_frozen_machines.py` passed on 0.5.0, and once failed in its set-up because the four had most ranges' quorums. We did not keep it, nor a layout of five for `FrozenMachines`, which also passed without the fix.
