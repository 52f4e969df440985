# Votes choose candidates; records decide

## The problem

The design ranked results by votes, weighing a hit by (1 - d / d_last)^2 against the first hit not returned. That finds
the top result, but it cannot be a score. It changes with what was pruned and with the size of the collection, and it
is zero for a picture with more copies than a lookup returns. Its other proposal, a reference of half the mean distance
nearby, gave 0.953 against 0.962.

Figures are for the hard edits of copy set 1 in the idealised index of [pruning.md](pruning.md), unless marked. "Noise"
is the best image other than the original, which is what a query that matches nothing would get.

## Votes

95% of the true hits are the nearest of their lookup, so four hits are enough, and the fourth is the reference. With 3,
4 or 6 hits recall was 0.975, 0.976 and 0.977. A reference from the background lost 0.5 to 1.5 points, as before.

How often a hit is true depends on its distinction, 1 - d / d_fourth, and hardly at all on d itself:

| distinction | below 0.1 | 0.2 to 0.3 | 0.3 to 0.4 | 0.4 to 0.5 | 0.5 to 0.6 | above |
| --- | --- | --- | --- | --- | --- | --- |
| true, over bands of d | up to 0.01 | 0.03 to 0.08 | 0.18 to 0.25 | 0.50 to 0.72 | 0.89 to 0.95 | 0.98 to 1 |

We began with the plain distinction, which ranks as well as its square. But the square separates better: at the
threshold that 3% of noise passes, 96.2% of originals pass instead of 94.3%. On copy set 2:

| votes of at least | originals | noise | used as |
| --- | --- | --- | --- |
| 0.10 | 0.974 | 0.771 | |
| 0.16 | 0.972 | 0.372 | worth a read if nothing is better, two at most |
| 0.33 | 0.962 | 0.050 | always worth a read |
| 1 | 0.896 | 0.002 | |

From this we concluded that most searches that match nothing would read no candidate. **That was wrong.** The copy set's
synthetic distractors are smooth, and understate chance. Through a network of 3,200 real photographs, 1,000 other
photographs read 3.6 records each. We first blamed the rule for many copies, and tightening it changed nothing: the
votes were simply twice as high, in a smooth tail. So both thresholds now rise with the votes of the sixth candidate,
which brought the reads down to 1.3 (median 1) and left hard recall on the copy set within its noise.

## Scores

A candidate's record has to be read anyway, to see that it is live. Reading its codes too (19 KB) allows the two images
to be compared whole. The result depends on nothing else, so it means the same at any size. With keypoints the
comparison is geometric. Without, mutual nearest neighbours are weighed by (1 - d / rival)^2, where the rival is the
nearer of the two second neighbours, or 500. With 160 lookups and 8 candidates:

| ranked by | recall@1 | originals above the 99th percentile of noise |
| --- | --- | --- |
| votes, with the background as a floor | 0.973 | 0.794 |
| pairs, by distance alone | 0.980 | 0.788 |
| **pairs, against the rival** | **0.982** | **0.967** |
| the same with a cap of 400, plus twice the votes | 0.981 | 0.929 |

0.982 is every original that was among the candidates. Noise weighs 0.7 at the median, 1.2 at the 90th percentile and
1.8 at the 99th; originals weigh 3.0 at the 5th percentile, 5.4 at the 10th and 16 at the median. So `similar` begins at
1.2 and `copy` at 5. A collection of tight clusters could lift noise above 5, so a weak `copy` must also have stood out
in the index.

A few originals are weaker than 1.2 but stand out in the index, so enough votes vouch for a weight of 0.4. That buys
recall with faint results for queries that match nothing:

| votes that vouch | hard recall among 3,200 photographs (534 queries) | other photographs that get any result |
| --- | --- | --- |
| 0.7 | 0.981 | 15% |
| **0.55** | 0.985 | 20% |
| 0.4 | 0.989 | 33% |

Four in five of those results score below 0.2. Such a result is dropped whenever there is a better one.

## False copies

0.7% of 3,200 unpublished photographs got a false `copy` from bare descriptors, among 3,200 published ones. We drew the
matches of all 22. Seventeen share a stock agency's credit line, a shop's watermark or a camera's date stamp. Two
share a logo or a typeface. Three are other shots of one scene or animal.

Without positions that is just what a small crop looks like, so we sought something else that differs. Of the 31 pairs
of that run, and of 1,077 easy and 1,077 hard edits, these would be called `similar` instead:

| a match of under 0.15 of the image is no copy if | false | easy | hard |
| --- | --- | --- | --- |
| its weight is under 12 (for any share) | 15 | 4 | 284 |
| its codes are very close, under 110: an edit would have moved them | 23 | 100 | 210 |
| its rivals in the other image are near, under 380 (free to compute) | 21 | 22 | 25 |
| **its codes have near neighbours in the query itself, under 420** | 21 | 15 | 11 |

Closeness was our guess, and fails because watermarks are recompressed too. What works is that letters repeat. With the
last rule, false copies fell from 22 queries to 10 on set 1, and from 21 to 11 on set 2, which halves the same
photographs differently. One true copy in a hundred becomes `similar`, and is still found. The rest needs keypoints.

The first comparison took 370 to 600 us a candidate on the busy test machine, with one pass over packed codes for each
query code. Unpacking both images once and multiplying in 4 x 32 tiles takes 80.

## Many copies

When all four hits are copies none is distinct. A hit that is close on an absolute scale then still votes, at a quarter
of the weight. That was not enough, for three reasons that the tests in `scenarios/search_test.cpp` and the simulator
cover:

- Among hundreds of copies each lookup returns different ones, and none passes a threshold. So when the last hits are close
  the search reads two weak candidates, and each that proves to be a copy earns eight more a reading.
- Among copies of falling quality every lookup returns the same four. So while results are lacking, up to 24 lookups
  whose hits are all accounted for are asked again for more than `k`. The same uncovers a live image behind removed ones.
- We first allowed a fixed number of rounds and marked what was left as failed. The simulator (seed 122) showed partial
  answers in a healthy network. Only the deadline ends a search now.

## Captions without keypoints

Forty pictures with one caption and forty copies of one picture give the same pattern of matches. Dividing each match by
the number of candidates that share it would fix the ranking, but would make a copy's score fall as more are published.
So shared matches are discounted only when some candidate matches the rest of the query and not the shared part. The
price: of two pictures side by side, one with four or more copies is called `similar`. With keypoints none of this
applies.

## Overlays with keypoints

Geometry tells an overlay from a copy, but only for candidates that are read. Forty published photographs of one wall
and frame outvoted the two paintings on it and took all the places: both were found for 73% of queries with `k=10`, and
97% with `k=60`. Reading more would cost in proportion to the overlay's fame. Instead, once one candidate proves to
share only an overlay, the descriptors that matched it stop voting and the votes are counted again. The result no longer
depends on `k`: 93.5% with `k=2` or 10 and 93.0% with 60, the rest being lost to pruning.
