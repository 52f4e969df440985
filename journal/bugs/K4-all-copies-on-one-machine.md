# Writes were acknowledged with every copy on one machine

**Found by** reading the code, and shown by the tester that checked its record of requests, a model. Of machines with 5, 1 and 1 peers, the small ones were off for 40 s. Once they
were back, all said `healthy` while ranges were still on the large one alone, and losing it lost images.

**Cause.** Writes, suspensions, resignations and the health all counted holders, and none counted machines.

**Fix.** While the directory lists live peers on three machines or more:

- A first holder takes no write unless the holders are on two. A filling holder counts, since it syncs each new write.
- Such a range looks for a holder at once and keeps looking. It takes an unreliable or suspended peer if it must.
- The last holder outside one machine is not suspended for being slow, and does not resign when it is full, leaving or replaced.
- The health is at best `degraded` while any range's serving holders are all on one machine, and says so.

With only one or two machines up, writes are acknowledged as before. Refusing them would stop every network that has lost its other machines. A partition
looks the same to the side that has the quorum, which is why a [floor](../floor.md) came later.

**Rejected.** Leaving full machines out of the count. Publishes would go on, and be lost with one machine of three.

**Cost.** If all machines but one are full, publishes are `busy`, though [removals pass](two-full-newcomers-stop-all-writes.md). If all but one are slow, writes are as slow.
If they die while they hold nothing, writes wait until gossip has found that out, which took 8, 10 and 25 s among 5, 30 and 120 simulated peers.
Each write costs a pass over its range's members.

**Tests.** `Spread.NoWriteIsSavedOnOneMachineOfThreeAndTheCountSaysSo`, `Spread.OneMachineThatMayGoOnAloneSharesItsWritesOnceTheOthersReturn`,
`Spread.TheLastCopyOutsideOneMachineStaysThoughItsPeerIsFull`, and the simulator's checks of machines. The three tests failed without the rules on writes and resignations, and 8 of the first 20 uneven seeds failed on the earlier code.

**Expected to fail.** `WithoutAFloor.NoWriteIsSavedOnOneMachineWhileTheOtherIsUp`, for a network that never had three machines.
