# If a range's last holder has no vote, nobody replaces the dead ones (open)

**Found by** the tester of replication, a model, on real peers. Four laptops held every range, since four servers were short of room. Three went off, and the servers got room. After 100 s only 4 to 29% of publishes were saved.

**Cause.** In `Situation::due`, a holder that neither votes nor leads is never due. Witnesses act only once no holder has been heard for 30 s, and that one keeps asking them for its lease.

**Begun, and not kept.** Such a holder took its turn once all voting holders were silent. It was never run against the whole suite.

**Test.** `KnownStops.TheLastHolderIsALaptopWithoutAVote` is expected to fail. The network served once the servers had room from the start.
