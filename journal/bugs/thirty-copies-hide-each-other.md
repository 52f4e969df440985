# Moderately edited copies of bare descriptors hid each other

**Found by** the tester of the fixes to searches, a model, with no fault. It is older than those fixes.

**How it showed.** Thirty copies that each score about 0.68 were published. A search for the original returned none or one, in a complete answer. Three copies alone were all found, and so were all thirty with
`exhaustive=true`. It showed from 8 copies on, and not with scores of 0.79 or more. Six photographs with keypoints did not show it.

**Cause.** All four hits of each lookup are copies at about one distance, so none stands out. They are farther than `kNeverClose`, so none counts as close, and the lookups do not look crowded.
At most two weak candidates were read. [Widening](withheld-copies-hide-live-ones.md) needs all of a lookup's hits to have been read, so it did not begin.

**Fix.** A search that has nothing more to read, and lacks results, looks at the lookups whose last hit is nearer than half the background. It reads the two images that are in most of those, if they are in three, or if a third of all lookups are such.
Each that proves a copy earns eight more a reading, and each withheld one two. Widening then begins as usual.

**Not taken.** Letting `kNeverClose` follow the background would give such hits votes, and so change the order of candidates in every search. The probes only add reads, after all others.

**What remains.** Copies that are farther than half the background still hide each other, as they may where thousands of them make up the background itself.
That is reasoned, and was not shown. Among 100 other images on four real peers, all 30 were found with scores of 0.62 and 0.58. With more noise, three alone were no copies either.
A later try in the simulator did not show it either. It had ten levels of noise from 17 to 40, each with 3, 10, 30 and 300 copies. Down to scores of 0.65 every place was filled.
At 0.61 it found 1 of 3 and 3 of 10, and 30 copies filled all ten places. Beyond that it found none, even of three, which are too few to hide each other.
Nor did a try on three real peers, with 1, 8, 30 and 100 copies. Bare ones were all found up to a noise of 20, and those with keypoints up to 26.
At 29 it found 28 of 30 lone copies with keypoints and 83 of a crowd of 100, and at 30 it found 10 and 43. So a crowd fades where a lone copy does. Thousands of copies were not tried.

**Cost.** Up to two more records and one more round trip, for a picture with a common texture. A query of random descriptors still reads no record.

**Tests.** `FaintCopies.DoNotHideEachOther` has 8, 30 and 600 copies, also beside the original and excluded. Those of 8 and 600 failed without the fix, and so did `test_30_copies_do_not_hide_each_other` on real peers.
