# Figures of 0.5.0

Most of these were taken on 0.5.0 or shortly before it, and have not been repeated. [Performance](../docs/performance.md) has the current ones.
Peers were real processes on a virtual machine with 32 AMD EPYC cores. A quiet run had it to itself, and a busy one had about four cores beside other work. A bold figure misses its target.

## Pictures

`bench/picture_wait.py` times a whole search by a picture, on four quiet cores that three peers share. These are medians of three turns, in ms, with 96fc6b6's in brackets. The target is a third of those.
The JPEGs' rows for HTTP and `mosaic search`, and the publishing of 12 MP, are from a slower machine and other files than the rest.

| | small JPEG | 12 MP JPEG | 12 MP HEIC |
| --- | --- | --- | --- |
| HTTP | **26** (73) | 55 (185) | 264 (1,462) |
| after a pause | 27 (104) | 61 (193) | 244 (1,255) |
| `mosaic search` | 36 (116) | 54 (227) | 319 (1,369) |
| Python | 22 | 49 | 287 |
| the page | 38 | 86 | 314 |
| `mosaic publish`, pictures a second for each core; the target is 25 | 27 (13) | **16** (5) | |

## Failures

`python3 -m outages NAME` plays each on 120 peers, under 15 searches and 2 publishes a second. These are single busy runs, and the target is 99.9%.

| failure | name | searches complete | publishes acknowledged |
| --- | --- | --- | --- |
| one of three regions is lost, among 150 peers with their data in memory | `region` | all 1,362 | all 186 |
| the same on a shared disk that stalled | `region` | **59 of 1,323** | |
| a tenth is cut off, and returns | `tenth` | all 905 | |
| a part-time third goes off at once | `night` | all 1,394 | all 203 |
| restarts in waves of 5% every 4 s | `waves` | all 1,195 | all 171 |
| deaths in a row | `row` | all 1,155 | all 152 |

A new holder 150 ms away fills at 38 MB/s, or at 21 and **10** on crowded cores, against a target of 20, and the search p99 does not change meanwhile (`bench/distant_fill.py`, busy).
A part-time peer that sleeps and returns costs **1.29 times** its data in copies, against a target of 1.2 (`doze`). One that is not known as part-time costs **1.52 times** (`unannounced-doze`).

## 3,000 peers

This is one quiet [rehearsal](unattended-trial.md#a-trial-on-many-machines) of the trial, with 25 machines of 120 peers, 9,000 preloaded images, and 250 searches and 100 publishes a second.
Each half lasts 100 s. In the second, three machines are cut off for 25 s, and then one is lost.

| | target | calm | with the faults |
| --- | --- | --- | --- |
| search p50 and p99, ms | a p99 of 50, or 100 with faults | 7, 27 | 12, 60 |
| searches complete | 99.9% | 100% | 100% |
| publishes acknowledged | 99.9%, with a p99 of 3 s | 99.99%, 2.5 s | **99.62%, 8.2 s** |
| busiest peer over the mean: CPU, lookups, postings | 2 | 1.7, 1.7, 1.9 | **2.5, 6.0, 2.2** |
| cores busy | | 43% | 60% |
| copies restored | 60 s | | **79 s** for both faults together |

With 4,800 peers the computer is too small. Then 70 to 74% of searches are complete, with a p99 of **1.5 s**, and **almost no publish** succeeds (`bench/overload.py --peers 4800`, one quiet run).

## Large collections

| on four busy cores | target | measured | method |
| --- | --- | --- | --- |
| images a second from descriptors, through one of 120 peers | 1,000 | **310 to 500** | `bench/store/large_store.py` with `load` |
| search p99 beside that, ms | | 43, from 21 | with `beside` |
| images a second for each core, with six peers and 80,000 images | 200 | **130** | with `load tidy` |
| search p99 while those tidy up, ms | twice that at rest | **58**, from 12 | the same |
| search p99 with a tenth of their data cached, ms | 60 | 50 and **94** | with `cold` |
| planning a sync of a million unchanged files | 300 MiB, 10 s | 6.4 s and 115 MiB, beside **1.3 GiB** for the files and listings | `sync_plan_cost` |

| at the density of 400 million images | target | measured | method |
| --- | --- | --- | --- |
| hard recall@1: pictures, their bare descriptors, synthetic images | 0.98, 0.97, 0.92 | 0.988, 0.982, **0.916** | `density_bench`, [extrapolated](density.md) 4,000 to 6,200 times. |
| easy recall@1 | 0.998 | 0.999 | the same |
| a cached lookup in a list of 8 million | 40 µs | 39 µs on one machine, and **118** on another | `store_bench`. A search among over 20,000 peers scans twice as deep |
| page cache that a posting needs for that | 30 bytes | **112 bytes** | the same |
| disk for one copy of a picture | 30 kB | **[49 kB](store.md#what-it-takes)** | |
| search p99 while a list of 20 million splits and three holders are lost | twice calm | **187 ms**, from 45. Nothing was lost | `bench/density/slice.py`, 12 peers, busy |
| a peer's private memory: at rest, and at ten times its share of the load | 64 MiB | 60 and **68 to 71 MiB**, with one peak of **82** | `bench/store/whole_peer.py` |
| the longest chore of its thread, with the tables of 60,000 peers | 1 ms | 0.9 to **1.9 ms** | `full_size_chores`, busy |
