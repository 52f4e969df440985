# A vote sometimes waited for a whole lease

**Found by** a model that traced failed publishes among [3,000 peers](../trial-step-a.md#what-a-failed-publish-waited-for). Some epochs that ended no lease took 3 s.

**Cause.** `Proposer::ask_to_accept` read the clock twice, and sent the difference as an unsigned number of milliseconds. On busy cores it was minus one, which voters cut down to a lease.

**Fix.** The clock is read once, and spans go into messages through `to_wire_ms`, which stops at zero. It costs nothing.

**Test.** `VoteRules.ProposerThatEndsNoLeaseAsksForNoWaitHoweverSlowlyItRuns`.
