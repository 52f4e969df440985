# A peer that had left could still become a voter

**Found by** reading, and recorded in [leaving](../leaving.md) as two gaps. No tester showed it on real peers.

**Cause.** A recruit's consent is on its disk. If it comes back on an old or empty one and leaves, a proposal that no holder has accepted yet can still seat it. A network of under seven then cannot restart until it has dropped that dead voter.

**Fix.** The roll call also returns the ranges with fewer than seven voters. The leaver takes itself to have consented in each whose epoch it has not seen end while leaving, and so ends that epoch. Only a decision settles a proposal.

**What remains.** In a range with seven voters such a seat is not looked for, nor is that of a wiped peer among over 128 ranges. It counts as one death, which those ranges outlive even in a restart of all, and is given away after about 20 s.

**Cost.** A peer that leaves a small network in which it has no seat passes one epoch in each range, and cannot leave while a range is stuck. `RollCallReply` has a new field.

**Test.** `LeavingAlone.SettlesAConsentThatItsDiskHasLost`.
I saw it fail on the code before the fix.
