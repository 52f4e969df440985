# A picture's edits can hide it from a heavy edit

The query is a heavy edit, which the original answers as a `copy` with a score of about 0.6. Then other edits are published, which are only `similar` to the query. Now a complete answer often has no copy, and sometimes no result.

Three real peers had 400 strangers, with 150 bare descriptors an image. A query kept 6 to 90% of the original's, with noise of 2 to 18. Those pairs were chosen at the edge of being a copy, so the shares are no recall. Each cell is one run, and no answer was `partial`.

| the crowd: edits, share kept, noise | queries | no copy, before [the packed rule](ordinary-searches-call-the-roll.md) | with it |
| --- | --- | --- | --- |
| 20, 90%, 3 | 49 | 13 | 12 |
| 100, 80%, 5 | 49 | 21 | 23 |
| 600, 90%, 3 | 49 | 20 | 24 |
| 600, 70%, 8 | 50 | 11 | 18 |

So the bug is older than that rule, which makes it somewhat worse. In the last row, queries that keep 90% lost the original in 5 of 10 searches, and in none before. `exhaustive=true` found it in 26 of the 77.
In another run, crowds with noise of 12 to 36 hid it from none of 127 queries.

**The cause is not traced.** The query's noise is far larger than the crowd's, so the original is probably hardly nearer than its edits, and in few of each lookup's first four hits. No lookup is packed, and those that are read prove no copy.
It was not tried with keypoints or photographs.

`test_crowded_images.py` has an expected failure.
