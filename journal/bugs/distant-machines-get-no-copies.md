# Machines that answered a little later were never given copies

**Found by** the tester of large networks, a model. Three volunteers, 20 ms away, joined 24 peers on one machine. After 150 s, over 50 of 64 ranges were still on that
machine alone, and the health was `healthy`.

**Cause.** A repair asked 18 peers, chosen to cover every machine, and waited for the quickest 15. The last three were always the distant ones.

**Fix.** Only a repair that writes are waiting for is that hasty. Any other look waits for everyone whom it asked, for up to 0.5 s more than the quickest took, or 2 s once it keeps
failing. A new epoch looks at once, so a hasty choice is soon corrected. The search along the ring no longer stops before it has found seven machines, or all.

**Rejected.** Waiting for every machine in all repairs. After a machine's death its peers are still listed, so each suspension would have taken 0.5 s longer.

**Cost.** With up to four machines, a lone peer holds every range, and takes every write.

**Tests.** `Spread.MachinesThatAnswerALittleLaterGetACopyOfEveryRange`, `Spread.MachinesThatAreFarEnoughToBeSlowStillKeepTheSecondCopy` and `mosaic-simulate --uneven`.
Both tests failed with every look hasty.
