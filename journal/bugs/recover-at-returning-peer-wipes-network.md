# `recover` at one long-absent peer replaced a healthy network's data with its old disk

**Found by** the tester of the operator's tools, a model. The peer's fellows had all left, so its operator recovered, and later joined the living network.

**Cause.** A forced epoch is over 1,000 higher, and outranked ranges that were being served.

**Fix.** A recovery that finds half of the ring or more stuck gives the peers that answered it a new [lineage](foreign-folder-wipes-network.md). A range that works has a
quorum on this side, so at most one side of any divide keeps the old lineage, and it is the side with most of the data. Each peer notes the invitation as it answers, and takes
the new root whenever it meets it, so no second message can be missed. Of two recoveries at once, the higher root wins.

**Rejected.**

- A new lineage only at a peer that nobody answers. Two absent peers that find each other would have done the same harm.
- A new lineage at every recovery. One lost range of a large network would then shut out every client and every peer that is switched off.

**Not covered.** If less than half is stuck and the missing members are in fact alive, they lose those ranges when they are reached again, as the manual says.

**Cost.** After a recovery of half of the ring, every client and every peer that did not answer needs an empty folder. In a network of up to seven that is every recovery.

**Tests.** `Peers/Sleepers.*` and `ForcedRecovery.AtTwoPeersAtOnceEndsInOneNetwork`.
I saw the first fail with the fix taken out.
I saw the second fail when taking a root ends the invitations to higher ones too.
