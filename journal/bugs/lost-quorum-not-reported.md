# Ranges that had lost their quorum were reported as working for minutes

**Found by** the tester of large networks, a model. Among 160 peers, two holders and two witnesses of some ranges died. Nearly all peers said `degraded` for 90 s or more. The known
delay after a team died together with a witness has the same cause.

**Cause.** The dead were reported only once an epoch had been decided, which needs the quorum. And from 96 peers on, holders did not tell that they were stalled, since the small side of a partition would flood the network when it heals.

**Fix.** A member that finds no quorum calls 24 random peers. If over 60% answer, it is on no small side. It then reports the silent holders as gone, and a holder tells that it is stalled.
That also covers one dead holder with three dead witnesses, where the count of copies shows nothing grave.

**Cost.** Each such peer makes those calls once in 30 s. By calculation, one in seven of them speaks up in each half of an even partition.

**Tests.** `Teams.AllHearWithinFifteenSecondsThatARangeHasLostItsQuorum`.
It failed without the fix.
