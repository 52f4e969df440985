# Among three peers, one full disk stops all searches after a restart of all (open)

**Found by** the tester of replication, a model, on real peers. Every search was `busy` for 70 s, and service returned within about 10 s of making room.

**Cause.** `with_unsaved` wants more saved votes than the two that may be forgotten. Among three that is all of them, though a network of three assumes only one old disk.

**Not tried.** Allowing for one forgetful voter among three that are not `unanimous`. That needs the model `voting` first.

**Test.** `KnownStops.ThreePeersRestartAndOneCannotSync` is expected to fail.
