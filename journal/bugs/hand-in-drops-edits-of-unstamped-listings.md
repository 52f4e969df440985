# A hand-in dropped edits of listings from before stamps

**Found by** the tester of recoveries, a model. Upgraded folders forked, and the side that later rejoined corrected 40 titles. After the hand-ins, 15 edits were undone and 7 images were 404.

**Cause.** An edit has a stamp, but keeps its listing's unstamped `published` rank, and two rules went by that. One dropped the listing if its texts differed from an unsigned catalogue entry.
The other compared it with the network's copy of an old tombstone, whose past differed.

**Fix.** Texts with a stamp are later than an unsigned entry's. An offer that has the same tombstone is judged by its own copy of it. Neither costs anything.

**Not covered.** A hand-in still deletes its file if two statements without stamps stay undecided.

**Test.** `Unstamped.AnEditFromAnotherPastCounts`.
