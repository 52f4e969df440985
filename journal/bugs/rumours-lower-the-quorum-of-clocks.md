# Two frozen machines returned removed listings, after a rumour that the others were gone

**Found by** the checker, a model, before any release had it. It was tracing a failure of progress, and a debug line showed an asker that counted one machine in its directory.

**Cause.** A proof needs four machines and a far clock, or as many as the directory lists as alive. A machine that is cut off lists the others as gone, and spreads that when the partition heals.
Until they deny it, a healthy holder with a good lease asks for fewer clocks. If the few that it still lists freeze just then, they prove each other's leases on thawing.

| fault, in the simulator | fewest machines that a leased holder listed |
| --- | --- |
| one peer of 5, 7 or 12, alone on its machine, is cut off, lossy or on a thin line | all but one |
| a machine of three peers, among seven, is lossy or on a thin line | 6 |
| that machine is cut off for 20 s, and heals | 3, for 40 ms |
| the same for 90 s | 2 |

My first try had only the first row, and I nearly called the rule sound. Freezing the listed machines in either of the last two broke promise 3.
No random run met it, since a freeze there begins in a settled network. The model takes the number of machines as known.

**Fixed.** A proof needs the largest quorum that the directory has called for in the last 20 to 40 s. If that cannot be met, the search is confirmed. Only the chosen option was built.

| option | verdict |
| --- | --- |
| Count every row that is listed as gone. | They are kept for a week, so the loss of one region of two would cost confirmations for that long. |
| Need a far clock for a while after any far peer has gone. | With churn, a few peers with an odd label would be asked by every search. |
| **Remember the quorum, by a look each second.** | It costs nothing unless the network has just fallen below four machines, or lost all other regions. |

A peer that believes such a rumour for over 20 s, and keeps its leases all the while, is still misled. I found no fault that does that.

**Tests.** `FrozenAfterAPartition.*`, and `ProofRules.ARumourThatTheOthersAreGoneLowersNoQuorum` with three mutations.
