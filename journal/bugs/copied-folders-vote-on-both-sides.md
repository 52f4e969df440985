# Two copied folders give both sides of a partition a quorum

**Found by** the tester of replication, a model, on real peers.

**How it showed.** Four peers ran at two sites, whose line broke. Each site started its copy of one of the other's folders. Both sides then acknowledged writes, and 21 to 28 of 60 images were still missing at some peer after the heal.

**Cause.** A majority of four or six [may have one restarted voter](second-of-four-stops.md). That rule assumed that the named run had ended. With copies, {A, B, D'} and {C, D, B'} share no process.

**Fix.** A new run counts there only if it has the named run's address, or a folder that this run closed. Either shows that the named run has ended.

We first meant to change that rule alone. The model then found a fork through the quorum with unsaved votes: two copies, one sound voter, and one whose disk fails and that then restarts. Both rules now share the condition.
The quorum for a restart of all stays as it is, and counts a running copy as one of its two old disks.

**Cost.** A peer of four that crashes and returns at another address no longer makes a quorum with two others. It needs the fourth too. No format changes, but a peer of 0.5.0 still proposes by the old rule.

**Limit.** If two cut-off sites each give a copy the very address of the peer that it was copied from, nothing tells it from a restart.

**Tests.** The model `voting` with four voters holds with two copies and a failing disk (189,218 states), and with one copy and one old disk (247,170). Both break without `NAMED_RUN_ENDED`.
`Quorum.ACopyThatMayRunBesideItsVoterCountsOnlyAsAnOldDisk` failed without the fix.

**Expected to fail.** `Quorum.CopiesAtTheirOriginalsAddressesDoNotGiveBothSidesOne`. It shows the two quorums, and runs no peers.
