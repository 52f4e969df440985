# The first working version

Commit `56abf27` is the first on which `make bench` runs with its present workload: 16 peers, 2,000 synthetic images,
then 100 searches, 20 publishes and 2 removals a second. Later versions are timed against it.

One run, on a 32-core AMD EPYC virtual machine that was busy with other work (load average 36), so the times are high
and noisy. To compare two commits, run both in turn on a quiet machine.

| | |
| --- | --- |
| search p50, p99 | 2.93 ms, 10.06 ms |
| complete answers, wrong answers | 100% of 2,033, none |
| CPU per search | 11.2 ms, with 194 datagrams and 225 KB |
| CPU per publish | 24.8 ms, with 347 datagrams and 262 KB |
| publish p99 | 254 ms |
| recall@1, easy and hard | 100%, 92.4% |
| false alarms | 0% |
| preload, and words afterwards | 4.8 s, 71 |

A minute earlier, with searches at 200 and 150 a second and 3,000 images, p99 was 6.39 ms and a search cost 10.0 ms. We
lowered the rates because that load needs over two cores, and the benchmark should not measure a queue on a small machine.

The demo at this commit found 17 of the 19 wallpapers from their edited copies. The other two are drawings, flat stripes
and a smooth gradient, whose copies match nothing. The demo now leaves them out.

## Against 0.2.0

`make bench`, quiet: 16 peers and 2,000 images, with 100 searches, 20 publishes and 2 removals a second. The two commits
ran in turn, three times each, and every answer was complete and right. The CPU figures include the peers' idle cost.

| | `56abf27` | `7cf1ecf` | ratio of the medians |
| --- | --- | --- | --- |
| search p99 in ms | 3.60, 4.19, 4.01 | 3.44, 3.41, 3.16 | 0.85 |
| search p50 in ms | 1.94, 2.03, 2.03 | 1.80, 1.78, 1.60 | 0.88 |
| CPU a search in ms | 9.2, 9.2, 11.3 | 5.1, 4.9, 5.2 | 0.55 |
| datagrams a search | 215, 204, 312 | 70, 52, 60 | 0.28 |
| publish p99 in ms | 230, 207, 223 | 259, 240, 235 | **1.08, worse** |
| CPU a publish in ms | 18.3, 18.6, 19.5 | 14.9, 14.5, 15.9 | 0.80 |
| hard recall@1 | 0.922, 0.909, 0.934 | 0.929, 0.931, 0.938 | 1.01 |
| loading the 2,000 images, in s | 2.9, 3.2, 3.1 | 5.3, 5.2, 5.1 | **1.68, worse** |

## Why 16 peers looked worse than 0.2.0

`98414ae` had 1.5 times the datagrams a search, 1.22 times the CPU and 1.13 times the publish p99. We ran the same load with the peers'
counters read between its parts, on a quiet machine, with the commits in turn.

**The benchmark measures searches while the preload is still being balanced.** Its 6 s of searches saw 15 to 51 epochs, and each
copied about 1 MB in about 1,000 datagrams. The searches themselves sent 21,000 to 22,200 in each of ten runs of 0.2.0 and `54451c6`.

| four runs each, with the newer commit first | 0.2.0 | `98414ae` | ratio of the medians |
| --- | --- | --- | --- |
| datagrams a search, after the preload | 50, 75, 74, 51 | 53, 101, 63, 68 | 1.05 |
| epochs meanwhile | 19, 32, 33, 15 | 21, 49, 26, 29 | |
| CPU a search in ms, after the preload | 5.1, 7.1, 6.3, 5.0 | 4.7, 6.4, 5.9, 5.8 | 1.02 |
| the same, a minute later | 4.6, 4.8, 4.2, 4.5 | 4.4, 4.7, 4.9, 5.2 | 1.05 |
| publish p99 in ms, first 20 s | 238, 235, 254, 268 | 240, 240, 280, 265 | 1.03 |
| third 20 s | 238, 240, 240, 238 | 238, 238, 235, 240 | 1.00 |

A publish waits for three steps of two flush gaps, so 240 ms at most, unless it must repeat a step. The p99 of 400 publishes thus tells
whether about five met a change of epoch or word. **One loss is not explained away:** over all 13 runs of 0.2.0 and 13 of later commits, the first
20 s had medians of 243 and 268 ms. We found nothing new on a publish's ordinary path that waits, and the difference is gone once few ranges move.

`54451c6` also spreads a query's descriptors, and its searches do cost more. Over five runs each, the median p50 was 2.23 ms against 1.78,
and the CPU a search once calm 3.38 ms against 2.94, for a hard recall of 0.97 against 0.93. We did not time that step alone.

## After suspension and one look

The standard benchmark at `56abf27` and `2fd4f49` in turn, three runs each on a quiet machine:

| | `56abf27` | `2fd4f49` |
| --- | --- | --- |
| search p99, ms | 4.52, 4.19, 4.56 | 3.97, 3.97, 4.19 |
| CPU a search, ms | 9.5, 8.8, 10.9 | 7.0, 4.5, 6.6 |
| publish p99, ms | 218, 228, 213 | **254, 240, 283** |
| CPU a publish, ms | 20.0, 19.9, 21.4 | 14.3, 16.7, 16.2 |
| hard recall@1 | 0.925, 0.934, 0.925 | 0.959, 0.965, 0.969 |
| the preload, s | 3.2, 2.9, 3.8 | **5.3, 5.0, 5.8** |

## With the new door, before the juries

The standard benchmark on 16 peers, as medians of three runs in turn with `56abf27`:

| | `56abf27` | then |
| --- | --- | --- |
| search p50, p99, ms | 1.9, 3.9 | **3.8, 6.6** |
| CPU a search, ms | 11.5 | 8.3 |
| datagrams a search | 276 | 79 |
| hard recall@1 | 0.931 | 0.978 |

## After the second trial at full size

The standard benchmark on 16 peers, three runs each in turn on a quiet machine. Every answer was complete and right. Why a search waits longer is not traced.

| | `56abf27` | `9a6368f1` |
| --- | --- | --- |
| search p50, ms | 2.03, 2.12, 2.00 | **3.48, 3.48, 3.23** |
| search p99, ms | 3.88, 4.01, 3.92 | **6.18, 6.05, 5.86** |
| CPU a search, ms | 9.5, 10.2, 10.5 | 6.6, 6.8, 5.6 |
| datagrams a search | 216, 222, 246 | 62, 61, 61 |
| publish p99, ms | 198, 196, 225 | **243, 235, 243** |
| hard recall@1 | 0.929, 0.919, 0.918 | 0.967, 0.981, 0.975 |
| the preload, s | 3.1, 3.2, 3.1 | **5.6, 6.1, 5.8** |
