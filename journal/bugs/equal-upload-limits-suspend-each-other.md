# Peers with the same upload limit suspended each other in turn

**Found by** the tester of replication, a model, as a lead. We showed it on six real peers with `--max-upload 300kB`, and two clients that published for a minute.

**Cause.** A first holder sends each batch three times. Once its limit binds, its probes and replies wait behind those, so the others find it slow. Its successor has the same limit and the same work.
It also counts strikes against the holder that gets each batch last. [The fix for three bad lines](K16-three-slow-holders.md) made this much worse, since a holder in dispute sends more probes through the same queue.

**Fix.** A peer tells its limit with its strikes, in the new field `held_to`, while that limit has lately kept a search or write waiting for 0.2 s. A holder whose own limit is under twice as much does not find it slow.
Its strikes for batches convict nobody meanwhile. A peer with a lower limit than the others is suspended as before.

| one run each | suspensions | publishes |
| --- | --- | --- |
| before the fix for three bad lines | 11 | 168 |
| with that fix | 68 | 85 |
| with both | 0 | 162 |

With 24 clients the last two gave 54 and 0 suspensions.

**Cost.** While its limit binds, a first holder cannot tell that another has a slow disk. That holder then slows the writes until the limit no longer binds.

**Test.** `Suspension.AFullUploadLimitCountsOnlyIfTheOthersHaveMoreRoom`, which fails without the fix.
