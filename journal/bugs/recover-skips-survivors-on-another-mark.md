# `recover` left out running survivors that were a restart ahead or behind

**Found by** a tester of the fixes, a model. Of seven peers, one missed the restart after a power cut. A second cut took three others. `recover` at the one that was behind succeeded alone, and 40 of 40 later images were gone.
At one of the other three it left that one's disk unread, and 30 of 200 images were gone.

**Cause.** Peers on different marks exchange nothing until the longer lineage is [upheld](missed-member-undoes-a-restore.md), and the muster took the other side for dead. A bound of four voters had brought that to three survivors.
It had always held for one or two.

**Fix.** The bound is three again. Two rules end the kind.

- A muster upholds the lineage of each peer that answers it. The operator has chosen that past, so a peer that is behind follows within the muster's call, and its disk is read.
- A recovery rebuilds nothing if its peer has meanwhile heard from a peer on a longer or shorter lineage that is not in the muster. It names that peer, and says what to do. Clients and empty folders do not count.

**Rejected.** Following the longer lineage in a recovery at the older side. That peer may be one that a restore has missed, which only the operator knows.
Refusing on both sides would leave no place to run the command.

**What remains.** Only what the recovering peer itself hears counts. It calls every peer that it knows or that a stuck range names, so it misses only one that it has never heard of and that does not call it.
A tester saw that in 4 of 4 runs: the command succeeded alone, and later images were lost. `LatecomerAhead.WouldNotBeShutOut…` is the expected failure. No fix was tried, since neither side has the other's address.
Lineages that have forked are left out as before, since one of them was given up by a restore.

**Cost.** `recover` at a peer that a restore has missed now undoes the restore at the peers that still wait, where it used to go on alone. The manual warns of it, and the backup can be put back again.
The older disks follow even if the command then fails. `recover` at a restored peer fails until the missed one is stopped. `LineageStatement` has a new field. Nothing on the path of a search or write changes.

**Tests.** `Ahead/SurvivorsOnTwoMarks.*` has one, two and three survivors on the newer mark, and recovers on either side. `Lineages.ARestoredNetworkRecovers…` has the restore.
On real peers, `test_recover_beside_survivors.py` has the tester's three cases, who saw them fail. I saw simulator tests fail with each of the mutations `recovery-upholds-nothing` and `recovery-leaves-a-running-disk-unread`.

**Outcome.** Such a survivor is still shut out, since neither side has the address of the other. But [`--rejoin`](../hand-ins.md) brings its publishes and removals along. `ShutOutSurvivor.*` replaces the expected failure.
