# The figures that build 96fc6b6 came with

This was its page on performance. Most of it was measured on 9d7d5af, and has not been repeated since.

The figure that matters most is the p99 wait of a search under open-loop load, while others publish. A partial or `busy`
answer is a miss, and [`mosaic load`](../docs/testing.md#clusters-and-load) checks every answer. Times are from descriptors, without extraction.

Under [Targets](#targets), peers are real processes on loopback, on a few of the 32 AMD EPYC cores of a virtual machine with 125 GiB.
It was busy with other work, which inflates waits and even CPU times. Run the scripts after `make`, with
`PYTHONPATH=scripts python3`. Recall is in [Searching](calling-the-roll.md#how-much-a-search-asks) by the size of the network, and
in [Matching](../docs/performance.md#what-a-search-finds) by kind of edit.

**All figures but those of [the standard benchmark](#the-standard-benchmark) were measured before this version's fixes.** Searches have since gained round trips, and about twice the traffic.

## Targets

A figure is of one run unless its method says otherwise, and a bold one misses its target. No answer was wrong in any of them.

| subject | target | measured | method |
| --- | --- | --- | --- |
| two holders of one range are killed: complete searches | 99.9% | all 2,926 | `bench/faults.py kill-two`: 32 peers with 10,000 images on four cores, 200 searches and 20 publishes a second |
| search p99 meanwhile | twice calm | 19 ms, as when calm | the same |
| slowest publish meanwhile | 5 s | 3.0 s | the same |
| every range is back at 4 copies | 60 s | 26 s | the same |
| busiest peer over the mean: CPU, lookups, postings | 2 | 1.43, 1.61, 1.61 | `bench/balance.py --peers 480 --spells 6`, over 180 s in which the hot words stay |
| hard recall@1 with the words of 60,000 peers: photographs, synthetic images | 0.97, 0.95 | [both met](calling-the-roll.md#how-much-a-search-asks) | `recall_bench --half 1`, in one process |
| teams that a search asks there | 128 | **[about 186](calling-the-roll.md#how-much-a-search-asks)**, and 201 once hot words have split | the same, and with `--adapt` |
| CPU of a search over Faiss's, at hard recall 0.96 and 0.98 | 0.5 | **0.75, 0.63** | [16,000 images](search-cost.md), medians of three |
| private memory of a full-size peer, at ten times its share of the load | 64 MiB | 55 to 61 MiB | `bench/store/whole_peer.py COPY_SET`: 8 million postings with their records, 250,000 words, and the tables of 60,000 idle peers. Runs differ by about 5 MiB |
| during a bulk load | 64 MiB | 63.5 MiB | the same |
| under 600 times its share of the load | 64 MiB | **71 MiB** | the same |
| its disk, without thumbnails | 200 bytes a posting | 182 bytes | the same |

A lookup in 8 million postings takes 8 to 15 µs of CPU when its pages are cached, and 0.15 to 0.3 ms when they are not. The
lower figures are for 16 lists, and the higher for one (`store_bench COPY_SET DIR --images 26700 --efforts 8 --words N`, medians of three).

### Slow peers, overload and partitions

`PYTHONPATH=scripts:tests chrt -r 1 python3 bench/slow_peers.py --peers N ROW...` runs [these faults](stress-trials.md#slow-peers-overload-and-partitions) on real
peers, and counts at the healthy ones. Nine kinds of slowness ran on 6 and 12 peers, and four on 120. The [journal](stress-trials.md#calm-and-fault-in-turn) has every row.

| | target | 6 peers | 12 peers | 120 peers |
| --- | --- | --- | --- | --- |
| publishes acknowledged within 5 s, in the worst kind of slowness | 99.9% | 100% | 100% | 100% |
| complete searches | 99.9% | 100% | 100% | 100% |
| search p99 over calm, in the worst kind | 1.5 | 1.31 | 1.18 | 1.48 |
| datagrams over calm, in the worst kind | 1.2 | 1.02 | 1.06 | **1.25**, when large ones are dropped |
| CPU over calm, with a tenth of the peers cut off | 1.33 | | | 0.95 |
| with half cut off, two runs | 1.33 | | | 1.31, 1.23 |

Overload is measured in the simulator, with `mosaic-stress ROW --peers N` and one seed. The figure is the share of the peak goodput that is kept, against a target of 80%.
It can pass 100%, because the rising load that finds the peak stops a little short of it.

| what is the limit, and how many times it is asked for | 6 peers | 12 peers | 120 peers |
| --- | --- | --- | --- |
| processors, 3 and 10 times (`overload_3`, `overload_10`) | 106%, 109% | 96%, 101% | 98%, 88% |
| lines, 3 and 10 times (`line_overload_3`, `line_overload_10`) | 127%, 125% | 116%, 120% | 118%, **79%** |

Service was back within 2.2 s of the end, against a target of 5, except that it took **25 and 20 s** where the lines of 120 peers were the limit.

For some seconds after all of a range's holders have stalled, [none of them is suspended](fences.md#the-rules-in-070), so a slow one holds up publishes for that much longer.

## Separate machines

Each virtual machine has two cores and 60 peers, and sends its share of the full load: 5 searches and 2 publishes a second. One
[script](unattended-trial.md#a-trial-on-many-machines) runs each trial. Traffic passes through tunnels on the same cores, and the machines' speeds differ by two times or
more, so compare only figures from the same machines.

### 2,400 peers, beside 0.4.0

Five sets of 40 machines each ran both versions in turn, three of them with 0.4.0 first. A run preloads 3 images a peer, idles for 15 s, and measures two spells of 45 s.
The table has the least and the most of each version's ten spells. Every search was complete, and no answer was wrong.

| | target | this version | 0.4.0 |
| --- | --- | --- | --- |
| search p99, ms | under 50, and half of 0.4.0's | 31 to 37 on four sets; 45 and **52** on the fifth | 104 to 141 |
| search p50, ms | | 13 to 16 | 20 to 25 |
| search p99.9, ms | | 45 to 146 | 170 to 280 |
| publish p99, s | 3 | 1.2 to 1.3 | 1.2 to 1.4 |
| a peer's second: CPU, ms | half of 0.4.0's | **4.2 to 5.0** | 6.5 to 7.2 |
| a peer's second: datagrams | 50 | 49 to **51** in the first spell, and 43 to 45 in the second | 64 to 66 |
| a peer's second: kB sent | | 21 to 27 | 17 to 18 |
| an idle peer's second: CPU, ms | half of 0.4.0's | **1.06 to 1.16** | 1.34 to 1.55 |
| an idle peer's second: datagrams | no more than 0.4.0's | 5.8 to 6.5 | 7.4 to 8.1 |
| busiest peer over the mean: CPU | 2 | 1.8 to **2.5** | 2.3 to 3.0 |
| lookups | 2 | 1.75 to **2.1** | 1.7 to 2.0 |
| postings | 2 | 1.6 to 1.9 | 1.6 to 1.7 |

On every set the p99 was 2.7 to 3.8 times as short as 0.4.0's. On the fifth, hosts took up to 43% of a machine's time.

### 12,000 peers

Two hundred machines ran the whole trial once: 120,000 preloaded images, and then 10 minutes of 1,000 searches and 400 publishes a second, with 3% churn an hour and other
hot words every 2 minutes. At half time two machines lost power for good, and two lines were capped at 5 Mbit/s, which is half of their need. Those four machines are not counted.

| | target | first 5 minutes | last 5 minutes, with the faults |
| --- | --- | --- | --- |
| search p50, p99 and p99.9, ms | a p99 of 50, or 100 with faults | 23, **63**, 123 | 25, 80, 220 |
| complete searches | 99.9% | 100% | 100% |
| publishes acknowledged | 99.9% | 99.999% | 99.998% |
| publish p50, p99 and p99.9, s | a p99 of 5 | 0.85, 1.7, 3.5 | 0.89, 2.4, 3.7 |
| hard recall@1 | | 0.960 | 0.956 |
| a peer's second: CPU in ms, datagrams, kB sent | | 5.3, 53, 21 | 6.1, 61, 26 |
| most private memory, MiB | 64 | 17 | 17 |
| busiest peer over the mean: CPU, lookups, postings | 2 | **2.2**, 1.7, 1.9 | **2.7**, 1.8, 1.9 |
| how busy the median machine was | | 42% | 47% |

- No answer was wrong. Afterwards a sample of 4,143 images was found with its copies, and all 7,580 removed images were gone.
- In the first 10 s of the faults, every publish was acknowledged, with a p99 of 4.2 s.
- Ranges were short of copies for **128 s**, against a target of 60. That includes the capped peers' ranges, which [wait 2 minutes](fences.md#coming-back) before a replacement.
- A search adds 32 ms of CPU, 427 datagrams and 128 kB over all peers, and a publish 49 ms, 476 datagrams and 334 kB. An idle peer's second costs 0.96 ms and 5.0 datagrams.
- The busiest peers are mostly [gateways](gossip-budget.md#the-rules-in-070), which carry their machine's gossip on top of an ordinary share of the work.

The same machines were then put in **three regions**, 150 ms apart, with a new network of 2 images a peer and two spells of 70 s. For the first 25 s of the second spell,
a tenth of the machines were cut off, all in one region. They are not counted.

| | target | calm | with the partition and after it |
| --- | --- | --- | --- |
| search p50 and p99, ms | a p99 of two round trips | 23, 154 | 163, **441** |
| complete searches | 99.9% | 100% | **99.76%** |
| publishes acknowledged | 99.9% | 100% | **99.65%** |
| publish p50 and p99, s | a p99 of 5 | 2.3, **5.3** | 3.5, **8.4** |
| a peer's CPU in a second, ms | a third more in a partition | 6.3 | **9.1** |

**A network of this size heals slowly.** Its worst 10 s came after the partition had ended, with 98.8% of searches complete. All were complete again 25 s after the end, but
their p50 was still 156 ms when the load stopped, 20 s later. In the check that followed, no answer was wrong, but 6 of 4,130 audits were given up after 30 s, most likely as `busy`.

### The floor

With 60 peers to a core, every turn of a peer begins with cold caches, so its cost follows its wake-ups and datagrams more than its arithmetic.
[Bare processes](cheap-messages.md) that only send, wake and sync take 1.5 ms of CPU for a peer's second on loopback, and 0.22 ms when idle.
Mosaic takes about 3.6 and 0.6 ms, or 2.4 and 2.7 times that floor (`bench/many_peers.py`, the best runs of 240 peers on a crowded machine). About two fifths of
it is the kernel's sending, waking and syncing, and [no function of the program](cold-asker.md#where-the-rest-of-a-peers-second-goes) has over 1.2%.

On the 200 machines, bare datagrams in a search's pattern (`mosaic cluster floor`) had a p50 of 12 ms, a p99 of 100 and a p99.9 of 308. So a median search takes twice the floor.
Mosaic's tail is shorter than theirs because it asks another holder when one is late. What remains of it is mostly [the asker's own machine](slowest-searches.md).

## The standard benchmark

[`make bench`](../docs/testing.md) runs 16 peers on a quiet machine with 32 cores. This version and build 9d7d5af ran in turn, three times each, and every answer
was complete and right. Searches now pay for [confirmed reads](juries.md#confirmations), and read further records so that no copy hides another.

| | this version | 9d7d5af |
| --- | --- | --- |
| search p50, ms | 4.19, 4.19, 4.28 | 2.36, 2.31, 2.49 |
| search p99, ms | 7.84, 7.35, 7.19 | 4.32, 4.14, 4.42 |
| CPU a search, idle cost included, ms | 8.5, 9.2, 8.4 | 4.1, 4.1, 4.5 |
| datagrams a search, likewise | 93, 92, 90 | 29, 29, 29 |
| kB a search, likewise | 64, 63, 62 | 30, 30, 29 |
| publish p99, ms | 243, 238, 240 | 240, 238, 238 |
| CPU a publish, ms | 14.1, 14.4, 15.8 | 13.2, 13.8, 15.3 |
| hard recall@1 | 0.976, 0.971, 0.968 | 0.975, 0.975, 0.973 |

With extraction, 9d7d5af took about 60 ms for a search by a small picture over HTTP, and 140 ms by a photograph (medians from `bench/features.py --images 500`, on 8 peers).
Each picture now also starts [a process of its own](bugs/damaged-heic-shows-another-users-picture.md).

## What has not been run

Mosaic is designed for 60,000 peers on 1,000 machines, with 400 million images, 5,000 searches and 2,000 publishes a second.
**That has not been shown.** This version has run on at most 12,000 peers, with about 400,000 images. The one trial of 60,000 peers was of
version 0.4.0's design, and it [collapsed under load](sixty-thousand-peers.md).

On separate machines, this version has not met an overload, a partition of half, lossy lines or slow disks.

These have been run only with 0.4.0's design. The journal keeps [their figures](figures-of-0.4.0.md).

- Collections of 1 and 10 million images, and how a search's CPU grows with the collection (`bench/growth.py`).
- The search tail of 16 peers at half of their peak load (`bench/tail.py`).
- The CPU of a publish beside Faiss (`bench/store/publish_cost.py`), which missed its target.
- Half an hour of churn at a high rate (`bench/faults.py churn`).

The standard benchmark lacks this version's last few fixes. Elsewhere on this page, "this version" means build 9d7d5af or an earlier build of its design.
