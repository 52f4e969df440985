# Two full disks and a wiped one forgot a mark, and the network stood still (open)

**Found by** the lead, a model, in CI at 8d523e8, as `mosaic-simulate --seed 14 --uneven`. Of five peers, two had full disks when a mark was decided, so only three saved it.
One of those was wiped, and all restarted. Nothing became ready, and the two that had been full said that another peer had a later past.

**Cause.** Votes that could not be saved count if all five vote. But three voters must answer each other under a mark to [uphold](missed-member-undoes-a-restore.md) it, and two were left.
The disks are those of a restore that has missed two peers of five, which must wait.

**Not fixed.** The bound could fall by the number of votes that were not saved. That number would have to be stored with the mark and travel with it, though the proposer learns it only after the mark is accepted.
It would also stay low after the disks had room again, so that a single missed peer could undo a later restore. We did not try it.
The seed passes since `LineageStatement` gained a field, which only draws other faults.

**The way out** is `recover` at a peer with the later past. [It then reads every disk](recover-skips-survivors-on-another-mark.md), and in the test nothing is lost. At one of the others it fails, and names such a peer.

**Seen on the way.** After the first restart 7 of 16 ranges took no writes. That was [another bug](full-fillers-never-make-way.md).

**Cost.** None, since nothing was changed.

**Tests.** `Lineages.AMarkThatTwoFullDisksAndAWipedOneForgetNeedsARecovery` has the stop as an expected failure, and checks the way out.
