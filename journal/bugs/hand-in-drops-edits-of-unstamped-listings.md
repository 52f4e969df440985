# A hand-in dropped edits of listings from before stamps

**Found by** the tester of recoveries, a model. Upgraded folders forked, and the side that later rejoined corrected 40 titles. After the hand-ins, 15 edits were undone and 7 images were 404.

**Cause.** An edit has a stamp, but keeps its listing's unstamped `published` rank, and two rules went by that. One dropped the listing if its texts differed from an unsigned catalogue entry.
The other compared it with the network's copy of an old tombstone, whose past differed.

**Fix.** Texts with a stamp are later than an unsigned entry's. An offer that has the same tombstone is judged by its own copy of it. Neither costs anything.

Two statements without stamps, from different pasts, stay undecided: their versions are unrelated, and nothing else was stored. The hand-in at first deleted its side with its file.
It now keeps those records in a backup in the peer's folder. Letting the listing win would undo removals on a guess.

**Tests.** `Unstamped.AnEditFromAnotherPastCounts`, `AHandInKeepsWhatItCannotOrderAsABackup`.

**Expected to fail.** `Unstamped.TheLaterOfTwoPastsStandsInEitherOrder`, for two listings from before stamps.
