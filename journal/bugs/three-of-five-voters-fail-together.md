# A server with three lone peers stops if three of five voters fail together (open)

That is the price of [five voters](../five-voters.md).

**A part-time fourth peer did not help all ranges,** as the tester of replication, a model, found on real peers: 24 to 27% of the images stayed `busy`.
`best_witness` ranked every peer that stays up before a part-time one, so the draft had four votes on the server, and fell back to five voters.
[That part is mended](../right-machines.md), and `RightMachines.ThreeLonePeersFailBesideAServerAndALaptop` failed before.

**Tests.** These are expected to fail: `KnownStops.AllThreeLonePeersBesideAServerFailAtOnce` and `TwoOfThreeLonePeersFailTogetherWithOneOfTheServers`.
