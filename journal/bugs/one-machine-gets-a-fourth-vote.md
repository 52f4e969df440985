# A moving or hot range gives one machine of three four of its seven votes (open)

**Found by** the testers of large networks and of replication, both models, on real peers. That machine was lost, and the range stayed `busy` though serving holders ran elsewhere.

**Cause.** `ConfigDraft::deal_votes` caps a machine's votes only among five voters. Among seven it ranks every witness before a retiring or a further holder.

**Begun, and not kept.** Dealing the votes again, with three at most for a machine. That changed what `Spread.AHotRangeLooksForTheMachinesThatItLacks` expects, and was never run against the whole suite.

**Tests.** `Majorities.AMoveGivesNoMachineAFourthVote` and `AFurtherHolderVotesBeforeAMachinesFourthPeer` are expected to fail.
