# A picture's edits can hide it from a heavy edit (open in part)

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

## Three causes

We traced the lookups and verdicts of 66 such searches.

| what the search did | mended |
| --- | --- |
| It read two or more edits, of weights 3 to 5. Below 5 a bare image counts as unlike, so it was no witness of a crowd | yes |
| It read nothing. The query was a small part, so no edit had votes, and under a third of the lookups were full, which probes need | yes |
| Its probes were dismissed by their samples, or only one was not. Both sides are so blurred that the edits are hardly `similar` | no |

Besides, an original with a weight of 5 to 7.5 is a `copy` only if it stands out in the index. Among its edits it is then returned, but as `similar`. We left that verdict, since a small caption looks the same.

## The fix

Both steps are for a search that would end without a copy.

- If the two likest bare images are **copies of each other**, it calls the roll of the lookups that they share with the query. Strangers come as near to a query, but never to each other, however dense the collection.
- A bare query that has probes left spends them if three lookups are full of near hits. Ordinary synthetic searches have spent theirs: all of 1,158 had a third of their lookups full. Other bare searches without a copy can pay a round of two sampled probes.

**What failed.** We first took any `similar` image for a witness, if others pushed it out of its lookups. Synthetic strangers have weights of up to 3.2, and are pushed out more often than edits. A fifth of the ordinary searches called a roll, and they read 5.8 records in place of 3.3.

Runs on separate networks differed too much to compare, from 33 to 69 hidden originals in 256 without any fix. So each network answered every query with and without the fix, on three seeds and three real peers ([the script](../experiments/hidden_originals.py)).

| the crowd | queries | neither a copy nor the original, without | with | no `copy`, without | with |
| --- | --- | --- | --- | --- | --- |
| 20, 90%, 3 | 192 | 0 | 0 | 18 | 18 |
| 100, 80%, 5 | 192 | 72 | 15 | 79 | 31 |
| 600, 90%, 3 | 191 | 73 | 16 | 85 | 38 |
| 600, 70%, 8 | 192 | 51 | 39 | 56 | 44 |

No answer was `partial`. The two steps were not measured apart in that way. Ordinary searches among 3,000 images read 3.3 records with and without, in two runs each. With `--sharing 0.15` among 1,000 they read 4.8 and 4.8, and 4.5 and 4.8 without.

**Why the rest is not `partial`.** What such a search has seen, near hits and dismissed probes, every synthetic search without a match sees too. It was not tried with keypoints or photographs.

**Tests.** `kin_test.cpp` finds the original in 40 of 40 searches in both cases, and in 20 and 7 without the fix. `test_crowded_images.py` shows the same on real peers, and has an expected failure for the rest.
