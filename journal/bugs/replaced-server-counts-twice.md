# A server that returns with another folder and label counts twice for the floor

**Found by** the tester of votes, a model, on real peers. No release had it.

**How it showed.** Two servers and a laptop that had yet to sleep set the floor. One server was rebooted with a new folder. The laptop turned part-time, but the floor stayed, and the first server alone answered publishes with `busy`.

**Cause.** [An earlier fix](waking-laptop-lifts-the-floor.md) made the list of machines a union over time, and any three entries kept the floor.

**Fix.** A range also records the pairs of listed machines that it has never seen running at once. The floor needs three that have all met. A census is called when both of a pair are alive, and ends the pair.

Two simpler rules lost, by reasoning: dropping a peer that has left by its own word, and replacing the list by any that is as long. With either, a laptop that takes the place of a third server lifts the floor when it wakes.

**Cost.** 16 bytes in a configuration for each pair, and one epoch when a pair ends. A peer of 0.5.0 drops the pairs, and so does a full list. Both err towards keeping the floor, as does a new label that appears while the directory still takes the old one for alive.

**Tests.** `Floor.AServerCountsOnceThoughItReturnsWithAnotherFolderAndLabel`. The other side is guarded by `Floor.AServerAndItsSuccessorBothCountOnceTheyHaveRunTogether` and `Floor.ALaptopThatSucceedsAThirdServerDoesNotTakeBackItsPart`.
