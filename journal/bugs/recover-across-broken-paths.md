# `recover` across broken paths shut out running peers

**Found by** a tester of the operator's tools, a model. At a peer that reached two of six live others, the command succeeded, and left four ranges stuck on its own side.

**Cause.** The muster took every peer for dead that did not answer the recovering one. The two that it reached still had leases from the other four, so the ranges that they led counted as served.
The rest was over half of the ring, and the new root shut out the four, with their disks and their votes.

**Fix.** Each survivor names the voters whose promises to it have not run out. A promise is trusted for less long than the muster waits, so such a voter was running after it was called.
If one has not answered, and the recovery would shut it out or rebuild one of its ranges, the command fails before it changes anything, and names both peers.

**What remains.** A running peer that gives no promise to any survivor counts as missing, as all do behind a whole partition.

**Cost.** `MusterReply` has a new field. A peer that is heard but cannot be reached must be stopped before a recovery can do without it.

**Tests.** `Peers/BrokenPaths.*`, and on real peers `test_recover_shuts_out_no_peer_that_a_survivor_hears`, which I saw fail without the fix. The mutation is `recovery-ignores-broken-paths`.
