# Sound peers refused requests while the network's one large machine lost datagrams

**Found by** `mosaic-simulate --uneven`, at seed 499 of the build at 3b9c3ba, and at seeds 320111, 320217 and 320327 of 5c0cdb8. The machine with most of the peers lost 28 to 50% of its datagrams, and they came late.
Ten seconds later or more, a sound peer on another machine answered `busy` at once, or a publish waited for a holder that nobody suspended. Nothing was lost or wrong.

**Cause.** A peer takes the median of its paths for the queue on its own line. Most paths of a lone peer lead to the large machine, so it read that machine's delay as 137 to 182 ms of congestion, and closed its door.
It also called itself overloaded, which took it out of the verdict on slow holders. We traced that in the three later seeds. Seed 499 takes another course at 5c0cdb8, and was not traced.

**Fix.** The meter knows which machine each neighbour is on. Among three machines or more, one that has enough peers to decide a figure alone is left out, if that lowers the figure.
That holds for paths and for other peers' reports. A queue on the peer's own line, or everywhere, still shows in what remains.

**Rejected.** A lower quantile for all. Peers of one's own machine show no queue on its line, so it would hide real ones. One vote for each machine would have changed the figures to which the door was tuned in even networks.

**Cost.** If one large machine is really swamped, the small ones' doors stay open. Its own close, and it is suspended as a holder.

**Test.** `Signal.OneLargeMachineDoesNotMoveItAndAllMachinesDo`, which fails without the fix. Any change of timing gives a seed another course, so the seeds themselves prove nothing now.
