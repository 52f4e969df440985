# Reads stop when the disks of all peers fill during publishes

**Partly open.** Version 0.5.0 has it too.

**Found by** the tester of the operator's tools, a model, on real peers.

**How it showed.** Five peers shared a disk, which another program filled to its last block during publishes. No peer restarted. After 35 s, 8 to 47% of the reads of old images were `busy`, as many searches were `partial`, and `mosaic backup` failed. The health spoke only of publishes. It ended once there was room.
It showed in 3 of 5 attempts. With 100 MiB left free it showed in 0 of 4, and with only some peers on the full disk in 0 of 24.

**Cause.** A holder whose sync fails resigns its lease and then proposes to go, if three others serve. It took that from the range's configuration. With all disks failing no proposal passes, so the configuration
still had four serving holders. In the simulator they resigned one after another, over 28 s, and a holder that has resigned serves nothing until the epoch ends.

**A wrong guess.** By reading, we had blamed a value that voters accept and cannot save. In the simulated case no proposal reached its second phase. We first swept 580 timings that were meant to fall between the phases. Only one stopped reads, and in that one all disks filled at once.

**Fix.** Such a holder keeps its lease if the survey shows another that neither serves nor syncs. Resigning only after the first phase has passed would be more general, but it changes every `leave` too.

**Still open.** Holders that plan at the same moment do not see each other's resignations. A tester of the fix, a model, showed that on real peers, where up to 21 of 60 reads were `busy`.

| before the disks failed | all syncs fail | a shared disk fills |
| --- | --- | --- |
| nothing | 0 of about 30 runs | 0 of 8 |
| a peer died 2 to 15 s earlier | 8 of 9 | 1 of 8 |
| delays of 10 or 40 ms | 3 of 4 | 0 of 5 |

A round trip, or the wait for a silent witness, lets all four plans overlap. So our own runs passed partly because their peers were so close. Resigning after the first phase is the fix to try.
`KnownStops.TheDisksOfDistantPeersFailTogether` expects that failure.

**Cost.** Of two holders whose disks fail, the second can wait for the first one's epoch before it goes.

**Test.** `Voters.ReadsGoOnIfAllDisksFillDuringWrites`. On real peers the tester's script stopped all reads at its first attempt just before the fix, and none in 16 attempts after it.
