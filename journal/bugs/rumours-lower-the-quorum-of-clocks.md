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

**That fix was incomplete.** I had reasoned that a peer which lists the others as gone for longer has no lease. But the asker needs none: it can ask a holder that has one.
I saw it only because my scenario, with one seed, no longer failed under the fix's own mutation. With six seeds, one failed without any mutation.

So the quorum now also counts the machines and regions of the holders that routes name, alive or not, in a sample of 32 routes. A peer that is cut off keeps its old routes, however long that lasts.
A network that has really shrunk decides new ones. The failing seed passes with that, and so do 120 more with one or two machines cut off, of which 87 reached a freeze that missed writes. Without the rule for machines, 10 of those fail.

A peer that knows neither the other machines nor a route that names them still asks for too few clocks. That takes machines which have only just joined.

**Tests.** `FrozenAfterAPartition.*`, `ProofRules.ARumourThatTheOthersAreGoneLowersNoQuorum` and `ProofRules.ThoseThatAreLongGone…`, with five mutations.
