# A range that had lost all its members could never be rebuilt

**Found by** the tester of the operator's tools, a model. `recover` said "Rebuilt 0 ranges" at every survivor, and every publish stayed `busy`.

**Cause.** It looked only at ranges in which its own peer had a seat. It also skipped the half of a split whose configuration nobody alive had heard.

**Fix.** The [muster](recover-discards-a-returned-disk.md) finds the parts of the ring that nobody serves, and the newest configuration that anybody knows of each. One run at any peer then
rebuilds them all. A part with no surviving disk begins empty, on the peers nearest to it. That is safe at a peer that is merely cut off only because such a peer
[leaves the lineage](recover-at-returning-peer-wipes-network.md).

Routes are read before the configurations are asked for. The other way round, a range that was repairing itself meanwhile would look as if only dead peers knew its newest epoch.

**Cost.** That of the muster, which calls every peer. A range with no surviving disk comes back empty, so its data must be published again.

**Tests.** `Peers/LostRange.*` and `ForcedRecovery.LeavesRangesAloneThatRepairThemselves`.
I saw both cases of the first fail when a recovery looks only at its own peer's ranges, and the second when it takes every unserved range for stuck.
