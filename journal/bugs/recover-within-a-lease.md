# `recover` just after the deaths skipped the ranges whose leases still ran

**Found by** a tester of the operator's tools, a model. Within about 2.8 s of the deaths of three of five peers, the command rebuilt 1 to 14 of 16 ranges, and succeeded. The network stayed `unavailable`.

**Cause.** A range counted as served if its first holder had a lease when the muster began.

**Fix.** A muster that has waited for a silent peer asks the survivors again what they serve. By then that peer's promises have run out.

**Cost.** One more call to every survivor in such a pass.

**Tests.** `ForcedRecovery.JustAfterTheDeaths…`, and the tester's `test_a_recover_that_succeeds_has_rebuilt_every_stuck_range`.
