# A peer keeps a note of every range in which it ever had a seat (bounded, not removed)

**Found by** [a review](../review.md), by reading. It mattered once: the notes made [a former member known](rejoined-peer-undoes-restore.md) at a restore, which they no longer do.

The notes never overlap, so they stop at one for each range of the ring, about 500 bytes each. A network has about two ranges for each peer.

**Why they are not simply dropped.** A former voter answers an old epoch with the newer one. If it forgot, it would be a forgetful voter of that old epoch, and a range allows only two.
A long-absent peer could then gather six of its seven former voters, and decide that epoch again. Joining neighbouring notes into one lowest epoch fails in the same way, and into
the highest would refuse ranges that are current.

**Left to try.** Drop a note once the directory has a later route for the range, and have a voter with no note refuse any epoch below its route's. It would have to refuse everything
until gossip has brought the routes, which a restart of all cannot wait for. That is a change to voting, and needs a model first.

On a second look that rule is unsafe too. Routes are not on disk, and an epoch that changes only voters has no route. So after a restart of all, a former voter without its note
cannot be told from one that was recruited and never heard of it, which must vote. Each epoch that it once voted in therefore needs some bytes for as long as a peer may sleep, and that has no limit.

**Cost.** Those bytes, on disk and in memory. Nothing was changed.

**Test.** `Notes.OfFormerRangesStopAtOneForEachRangeOfTheRing` checks the bound: joins and leaves add no notes beyond one for each range. It also has the expected failure, that a peer has notes only of its present ranges.
It had 31 notes for 22 of them, in a ring of 32.
