# Two full disks and a wiped one forgot a mark, and the network stood still (open)

**Found by** the lead, a model, in CI at 8d523e8, as `mosaic-simulate --seed 14 --uneven`. Of five peers, two had full disks when a mark was decided, so only three saved it.
One of those was wiped, and all restarted. Nothing became ready, and the two that had been full said that another peer had a later past.

**Cause.** Votes that could not be saved count if all five vote. But three voters must answer each other under a mark to [uphold](missed-member-undoes-a-restore.md) it, and two were left.
The disks are those of a restore that has missed two peers of five, which must wait.

**Not fixed.** The bound could fall by the number of votes that were not saved. That number would have to be stored with the mark and travel with it, though the proposer learns it only after the mark is accepted.
It would also stay low after the disks had room again, so that a single missed peer could undo a later restore. We did not try it.
The seed passes since `LineageStatement` gained a field, which only draws other faults.

**The way out** is `recover` at a peer with the later past. [It then reads every disk](recover-skips-survivors-on-another-mark.md), and in the test nothing is lost. At one of the others it fails, and names such a peer.

**Again among six peers,** as `mosaic-simulate --seeds 3..3 --wide` (the test `wide_seed_3`). Traced by logging each peer's lineage and surveys, which left the run the same:

| second | event |
| --- | --- |
| 213.7 | All six take a second mark, with epoch 271 of key 0. Peers 2, 4 and 5 have full disks. |
| 216 | Peers 1 and 6 are wiped, and return under new ids. |
| 223 | All lose power, and peer 6 is wiped again. Peers 2, 4 and 5 start with one mark and epoch 270, and 6 follows them. |
| to 533 | Peers 1 and 3 have two marks and epoch 275, but only 3 is one of its five voters, and upholding takes three. The others find three of their six voters, which is no quorum. |

Our first guess, that [the second word](../a-second-word.md) kept epoch 275 from spreading, was wrong. Peers of different lineages exchange no configurations, and none was doubted after second 229.
The disks are those of a restore that has missed peer 3, so a lower bound would let one missed peer undo a restore. We did not try `recover` in this run.

**Seen on the way.** After the first restart 7 of 16 ranges took no writes. That was [another bug](full-fillers-never-make-way.md).

**Cost.** None, since nothing was changed.

**Tests.** `Lineages.AMarkThatTwoFullDisksAndAWipedOneForgetNeedsARecovery` has the stop as an expected failure, and checks the way out.
