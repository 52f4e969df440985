# The changing vocabulary on real peers

Real processes on one 32-core AMD EPYC virtual machine, with synthetic images unless stated. The scripts are in
`bench/vocabulary/`; run them with `PYTHONPATH=scripts`. The 1,000-peer runs and the long list had the machine to themselves.
The others shared it with other work, so they report counts and CPU ratios, not waits. Each row is one run, and the runs
span an hour in which placement was still being changed.

## Hot words: `hot_words.py`

Busiest peer over the mean in 30 s windows, as postings, lookups and CPU. Pruning is off, and every search was complete.
The targets are 1.5 at 64 peers and 2 at 1,000, within two minutes of a change.

| run | settled | first 30 s after the hot clusters change | 60 to 90 s after |
| --- | --- | --- | --- |
| 64 peers, 10,000 images | 1.34, 1.33, 1.37 | 1.34, 1.61, 1.35 | 1.31, 1.29, 1.48 |
| the same, earlier build | 1.28, 1.09, 1.29 | 1.43, 1.24, 1.30 | 1.33, 1.16, 1.22 |
| `--no-adapt` | 2.11, 3.92, 2.49 | 2.11, 6.79, 3.40 | |
| `--no-adapt`, second run | 1.63, 1.60, 1.50 | 1.63, 1.89, 1.45 | |
| `--no-adapt`, third run | 1.36, 1.39, 1.26 | 1.36, 1.65, 1.30 | |
| 1,000 peers, 20,000 images | 1.52, 1.64, 1.55 | 1.76, 4.64, 1.94 | 1.61, 1.84, 1.53 |
| 1,000 peers, 10,000 images, earlier build | **2.06**, 1.65, 1.53 | 1.91, 2.91, 1.87 | **2.02**, 1.98, 1.64 |
| 64 peers, one picture draws half | 1.26, 1.22, 1.28 | | |
| the same with `--no-adapt` | 1.73, 3.17, 2.40 | | |
| 64 peers, one descriptor 100 times in a tenth of the images | 1.21, 1.25, 1.30 | | |

- In the first row CPU was **1.51** in the window from 90 to 120 s, so that target is met only roughly.
- Without adaptation, balance at 64 peers is luck: it depends on whether the first splits happen to cut the hot clusters.
- The shared descriptor first gave a CPU ratio of 2.1 to 2.8 with even lookup counts. A stripe's list was scanned whole, 12,000
  signatures a lookup. Capping that still left 2.2, because each query sent the same lookup 100 times to all eight stripes.
  A search now asks once.
- Three-second bursts of even searches on 8 peers split a list of two million for traffic, and CPU per search rose from 1.5 to
  7-10 ms while it moved. The smoothed rate outlived the burst. A word must now still be asked for, for a time that grows with its
  length, at a holder that is really above the mean.

## A split under churn

This was `split_under_churn.py`, which [a slice of the full size](slice.md) has replaced.

16 peers and one list of 20.1 million postings, under 200 searches and 10 publishes a second. Its first two holders are
killed at 30% of the copy, and a successor's holder at 60%.

| | time | postings copied | sent by all peers | p99, calm | p99, moving | complete |
| --- | --- | --- | --- | --- | --- | --- |
| first run | 79.6 s | 20,444,100 | 12.9 GB | 10.3 ms | 19.9 ms | 100% |
| with pacing that makes up for late timers | **62.4 s** | 20,127,000 | 11.8 GB | 12.2 ms | 16.0 ms | 100% |

Both times the eight successors held exactly the postings published, and 5,131 images all audited at three copies or more
under the right words. The time misses the aim of a minute. The default rate of 400,000 a second accounts for 50 s; the rest
is the kills and their repairs. The bytes include searches and repairs.

The hold is a `--split-at` just above the list's length. Restarting without `--freeze-vocabulary` was tried first, but that
measured the restart: the 2 GB range took 44 s to serve again.

## Drift: `drift.py`

Recall@1 on hard copies after ten eras of 1,000 images, on 16 peers. Means of 3 seeds, with 2,000 queries for each age.

| vocabulary | first two eras | last two eras | postings scanned | busiest peer's postings |
| --- | --- | --- | --- | --- |
| adapting | 0.927 | 0.919 | 91,000 | 1.18 |
| adapting, `--no-border-merges` | 0.928 | 0.930 | 90,000 | 1.16 |
| frozen after the first era | 0.927 | 0.926 | 95,000 | 1.21 |
| trained on all eras at once | 0.922 | 0.924 | 120,000 | 1.16 |

Adapting is within a point of training afterwards, but **this test shows little**. All four ended with 30 words: no
word outgrew its limit, and no border merge ran. So the first two rows are the same policy, and their gap of 1.1
points is noise. The last row's scan cost is not explained; its images were published in another order.

With `--split-at 20000` on 8 peers (one seed, an earlier search) words did keep splitting. Recall then followed the number of
words, not their age: frozen 0.900 with 72 words, no border merges 0.880 with 303, trained afterwards 0.870 with 533, adapting
0.865 with 762. Only the longest list gained from splitting: 20,000 against 64,000. `border-merges.md` has a sharper measure.

## Shrinking: `shrinking.py`

8 peers, `--split-at 20000`, 9,000 of 10,000 images removed, no restart.

| | before | 30 s after the last removal | 60 s | 120 s |
| --- | --- | --- | --- | --- |
| words | 402 | 402 | 213 | 61 |
| disk, MB | 2,348 | 818 | 518 | 286 |

An earlier run went from 504 words to 64, and from 2,443 MB to 269.

## A peer that missed 1,000 retirements: `missed_retirements.py`

A paused peer resumed knowing 10 of 1,242 splits. In its first three seconds all 553 searches and 61 publishes were complete,
and none was wrong. An earlier run exposed the audit's miscount described in `word-policy.md`.

## A full-size vocabulary: `full_size.py`

`experiments/train_seed.cpp` trained 246,037 words on the tuning copy set. All 16 peers knew them 10 s after the import began.
A new peer caught up in 1 s, with 22 MiB of private memory. Recall@1 on 1,079 hard edits of real photographs among 10,000
images of the reporting set (whose photographs the tuning set shares):

| words | pruned | exhaustive |
| --- | --- | --- |
| 30 | 0.988 | 0.994 |
| 246,037 | **0.943** | 0.978 |

So at full size the default number of lookups misses 0.96, even in this small collection. It now grows with the
vocabulary: with 160 words asked, the same run gave **0.965** pruned and 0.977 exhaustive.
