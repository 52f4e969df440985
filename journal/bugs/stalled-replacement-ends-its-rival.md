# A stalled replacement and its rival ended each other, and the name had no image

**Found by** the simulator, in `Opening.ReachesAllOrNoneAndNeverCloses`, when a draft of a change to the floor had redrawn its run. The next draft hid it again, so we kept that tree. No release had it.

**How it showed.** Three replacements of one name were acknowledged, and none of its images was live. The first stalled just after it had found its claim to be the latest. The second listed the same image, and the third began to replace that.
The first then read the third's listing, and ended it. Its own listing lay beneath the second's, which the third ended.

**Cause.** An earlier fix made a replacement end each listing that it takes over from, even one that is newer than the intents that it has read. That was meant for edits, but also caught a later claimant's listing.

**Fix.** A replacement that has read such a listing checks its claim again, and takes another turn if it has lost it.

**A trap.** Printing the time hid the failure, since each reading of a simulated clock changes the run.

**Cost.** Two more reads for a replacement that overlaps a write to an old image.

**Test.** `StalledReplacement.DoesNotEndTheRivalThatEndsIt` stalls one at each of its steps. It failed without the fix, and the run that found the bug passed with it. It was not shown on real peers.
