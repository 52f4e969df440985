# What the fixes cost

`make bench` ran at 9d7d5af and at 865b588 in turn, three times each, on a quiet machine with 32 cores. [The manual](figures-of-96fc6b6.md#the-standard-benchmark) has the table of the latest run.
In medians, a search's p99 rose by 8%, its CPU by 22% and its datagrams from 29 to 41. Publishes and recall stayed within the range of the old runs.

The fixes were timed together, so no fix's own share is known from this. [Confirmed reads](bugs/K6-frozen-clock-serves-removed-image.md), switched off and on among 12 local peers,
gave about the same rise in datagrams. Loopback hides their real price: among six simulated peers 20 ms apart, a search's p99 went from 48 ms to 108. The compiler's profile was not recorded anew, so changed functions are compiled without one. The benchmark sends descriptors,
and so leaves out the new process for each picture. Each file in [bugs](bugs) says what its fix costs in availability, formats and protocol.

## After the second round of fixes

At aee2d8a, by the same method, a search's median p50 had gone from 2.66 ms to 4.61, its p99 from 4.56 to 7.93, its CPU from 5.2 ms to 8.3, its datagrams from 29 to 90 and its bytes
from 29 kB to 62. Publishes and recall were level. Two fixes since 865b588 lie on every search's path: lookups are [confirmed too](bugs/K6-frozen-clock-serves-removed-image.md), and a search that lacks results
[probes two more records](bugs/thirty-copies-hide-each-other.md). They were not timed apart. Confirmations are small, so we take the bytes to be the probes'.
At 865b588 the three runs had a p99 of 4.23, 4.52 and 4.42 ms, and 41, 40 and 41 datagrams, beside 3.76, 4.10 and 4.23 ms for 9d7d5af.

## After the third round

At c67f926, by the same method, the medians were 4.01 ms against 2.36 for a search's p50, 6.60 against 4.23 for its p99, 7.9 against 4.4 for its CPU, and 91 datagrams against 29. So the ratios are about those of aee2d8a,
and the later changes to admission and resends add nothing that this shows. A publish's p99 was level. Its CPU was 15.5 ms against 14.5, with overlapping ranges, and it sent 252 datagrams against 248.

## After the last fixes

At 9c7e0f4, by the same method, the medians were 4.05 ms against 2.26 for a search's p50, 7.04 against 3.97 for its p99, 7.8 against 4.6 for its CPU, and 91 datagrams against 29. Publishes were level.

At 2c0a0ac they were 4.19 ms against 2.36, 7.35 against 4.32, 8.5 against 4.1, and 92 against 29. A publish's p99 was level, and its CPU 14.4 ms against 13.8, with overlapping ranges.
The benchmark has no `recover` and no pruning, so it says nothing of their cost.

## Earlier

The manual's earlier table, of 9d7d5af beside 0.4.0, is kept here.

| | 9d7d5af | 0.4.0 |
| --- | --- | --- |
| search p99, ms | 3.92, 4.01, 4.10 | 3.68, 3.97, 4.14 |
| CPU a search, idle cost included, ms | 4.4, 4.9, 5.3 | 5.6, 6.6, 5.8 |
| datagrams a search, likewise | 29, 30, 29 | 63, 65, 64 |
| publish p99, ms | 238, 240, 240 | 240, 240, 254 |
| CPU a publish, ms | 12.6, 14.1, 14.1 | 16.6, 15.9, 16.8 |
| hard recall@1 | 0.967, 0.963, 0.975 | 0.960, 0.964, 0.962 |
| search by a small picture over HTTP, with extraction, ms | 58, 62, 61 | 56, 54, 64 |
| search by a photograph, ms | 139, 139, 151 | 148, 146, 151 |
| `mosaic remove` of one file, ms | 9, 34, 39 | 8, 41, 40 |
| CPU of both scripts in all, s | **285, 278, 285** | 230, 229, 236 |

The three rows before the last are medians from `bench/features.py --images 500`, on 8 peers. The last row includes preloading, whole folders, restarts and
leaving, and it is not known which of those has become dearer.
