# Steady batches of searches turned publishes away from an idle network

**Found by** the tester of the fixes to overload, a model. 9ae5d56 caused it for small batches; 9d7d5af and 7b15b5b pass.

**How it showed.** Among four peers with `--impair-delay-ms 75`, one client sent four searches at once, again and again. Twelve publishers at that peer then saved 158 images in 25 s, and 32 were `busy`.
Beside four independent loops of searches, they saved 421 and none was refused.

**Cause.** Publishes wait during a surge of searches, which 9ae5d56 made one more than twice the usual number, in place of four more. But the usual number weighed each gap between admissions by the number
that ran at its end. The first search of a batch sees none, so the usual number stayed near 0, and any two searches were a surge for ever.

**Fix.** The usual number is a true average over time, brought up to date when a search begins or ends. Batches that run for half of the time or more are then no surge. Those that run for less
leave more than half of the time free, and a waiting publish gets in between them.

**A wrong guess** was that this alone would do. The old average was too low for random arrivals too, and the door was tuned to that. With the true one, a flood's first publishes waited only from the third search.
So for publishes a surge is now two searches or more that are over twice the average, without the "one more". The row `line_overload_10` among 12 peers, seeds 1 to 12:

| | goodput, % of peak: mean and range | requests a second | seeds under 80% |
| --- | --- | --- | --- |
| before | 86.5, 76 to 92 | 66.6 | 2 and 3 |
| the true average alone | 82.8, 74 to 88 | 63.0 | 1 and 3 |
| that for publishes only, and the old one for searches | 84.9, 73 to 100 | 63.4 | 1, 2 and 7 |
| the fix | 86.8, 74 to 95 | 64.1 | 4 and 9 |

We chose among the three after seeing them, so we then ran seeds 1 to 24:

| | goodput, % of peak | requests a second, ± 0.7 | seeds under 80% |
| --- | --- | --- | --- |
| before | 87.1 | 65.9 | 3 |
| the old door, with [the fixes to clean-up](longer-path-and-removals-refuse-publishes.md) | 83.8 | 64.4 | 7 |
| the fix, with those | 85.3 | 64.1 | 6 |

So the door's fix shows no cost of its own, and the rest is near the noise. Any change of timing draws a seed's figure anew, so **about one unrelated change in five will fail
`TwelvePeers.TenTimesWhatTheLinesCarry`**. A table of each half second shows why. Some 200 searches get in before any round trip is late, nearly all of them miss their deadline, and 4 of the
flood's 15 s are lost. That is [K15](K15-slow-return-after-full-lines.md).

**Cost.** With the fixes to clean-up, perhaps 3% of the goodput in that row. One more exponential for each look at the door, not timed.

**Tests.** `AdmissionTest.BatchesOfSearchesKeepWritesWaitingOnlyUntilTheyAreUsual`, for batches of 2 to 100, which we saw fail without the fix. `tests/system/test_request_bounds.py` on real peers, whose first form failed in 3 runs of 3.
