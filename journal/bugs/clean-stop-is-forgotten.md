# A clean stop does not count after a second restart, or once the peer has lost its vote (open)

**Found by** the tester of replication, a model, on real peers. Beside other deaths, no search was complete after 80 s, and the health pointed to `recover`.

**Causes.** `Replicas::close_store` writes only the name of its own run, and forgets the one that it inherited. A run that no quorum admitted leaves an heir that nobody knows.
And a range learns of an heir only from a survey, which asks only members.

**Not tried.** Passing the inherited name on, and surveying the peers that the history lists.

**Tests.** `KnownStops.APeerRestartsCleanlyTwiceWithoutAQuorum` and `TheLastCopyReturnsFromACleanStopWithoutItsVote` are expected to fail. Each also requires service after one restart, or a short absence.
