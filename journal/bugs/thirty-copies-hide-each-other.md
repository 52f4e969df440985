# Moderately edited copies of bare descriptors hide each other

**Open.** No fix has been tried yet.

**Found by** the tester of the fixes to searches, a model, with no fault. It is older than those fixes.

**How it shows.** Thirty copies that each score about 0.68 are published. A search for the original returns none or one, in a complete answer. Three copies alone are all found, and so are all thirty with
`exhaustive=true`. It shows from 8 copies on, and not with scores of 0.79 or more. Six photographs with keypoints did not show it.

**Cause,** from reading. All four hits of each lookup are copies at about one distance, so none stands out. They are farther than `kNeverClose`, so none counts as close, and the lookups do not look crowded.
At most two weak candidates are read. [Widening](withheld-copies-hide-live-ones.md) needs all of a lookup's hits to have been read, so it does not begin.

**What to try.** Read the images that recur in many lookups, whatever their votes. That covers dozens of copies, but not hundreds, which seldom recur. For those, `kNeverClose` would have to follow the background. Both change
what a search that matches nothing reads, so they need `recall_bench` and the counts of `../scores.md` again.

**Test.** `test_30_copies_do_not_hide_each_other` is expected to fail.
