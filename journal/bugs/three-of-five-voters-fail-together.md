# A server with three lone peers stops if three of five voters fail together (open)

That is the price of [five voters](../five-voters.md).

**A part-time fourth peer does not help all ranges,** as the tester of replication, a model, found on real peers: 24 to 27% of the images stayed `busy`.
`best_witness` ranks every peer that stays up before a part-time one. So the draft has four votes on the server, and falls back to five voters.

**Tests.** These are expected to fail: `KnownStops.AllThreeLonePeersBesideAServerFailAtOnce`, `TwoOfThreeLonePeersFailTogetherWithOneOfTheServers` and `ThreeLonePeersFailBesideAServerAndALaptop`.
The network served in the last once the fourth peer was not part-time.
