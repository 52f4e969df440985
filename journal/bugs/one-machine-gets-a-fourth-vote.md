# A moving or hot range gives one machine of three four of its seven votes

**Found by** the testers of large networks and of replication, both models, on real peers. That machine was lost, and the range stayed `busy` though serving holders ran elsewhere.

**Cause.** `ConfigDraft::deal_votes` caps a machine's votes only among five voters. Among seven it ranks every witness before a retiring or a further holder.

**Fix.** [One rule](../right-machines.md) caps the votes of a machine, a region, an area and the part-time peers.

**Tests.** `Majorities.AMoveGivesNoMachineAFourthVote` and `AFurtherHolderVotesBeforeAMachinesFourthPeer` failed before.
