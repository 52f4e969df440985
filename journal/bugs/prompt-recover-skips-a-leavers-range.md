# A `recover` just after the deaths passes over a leaver's stuck ranges

**Open.** Version 0.5.0 has it too.

**Found by** the tester of the operator's tools, a model, on real peers.

**How it shows.** One of twelve peers begins to leave, four others are killed 30 ms later, and `recover` runs 1 s after that. It exits with 0, and two or three ranges stay stuck until it is repeated. Nothing is lost.
It showed in 7 of 11 runs. With `recover` after 5 s it showed in 0 of 12, and without the `leave` in 0 of 6.

**Cause,** by reading. A holder keeps its lease across an epoch, but forgets which voters granted it. A leaver's ranges have all just changed epoch, so it reports them as served, and names no dead voter for the muster to wait for.

**Not tried.** Report a range as served only if a majority has granted the lease in this epoch. It was found in the last hour before 0.6.0, and only a script is that prompt.

**Test.** `KnownStops.ARecoveryBeginsASecondAfterDeathsBesideALeaver` expects the failure.
