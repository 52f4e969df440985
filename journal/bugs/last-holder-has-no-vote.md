# If a range's last holder has no vote, nobody replaces the dead ones

**Found by** the tester of replication, a model, on real peers. Four laptops held every range, since four servers were short of room. Three went off, and the servers got room. After 100 s only 4 to 29% of publishes were saved.

**Cause.** In `Situation::due`, a holder that neither votes nor leads is never due. Witnesses act only once no holder has been heard for 30 s, and that one keeps asking them for its lease.

**Fix.** Such a holder takes its turn once all the voting holders are silent.

**Test.** `RightMachines.TheLastHolderIsALaptopWithoutAVote` failed before.
