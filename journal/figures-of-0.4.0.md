# The figures of 0.4.0

This is what had been measured when 0.4.0 was released, and "today" below means that version. Since then slow holders are
[suspended](suspension.md), [one account](retries-and-overload.md) pays for all retries, and a search takes [one look](one-look.md),
so none of it describes the present program. It is the baseline for those changes, and the only record of the largest runs.
The current figures are in [docs/performance.md](../docs/performance.md), and `experiments/plots.py` drew the two plots.

The figure that matters most is the p99 wait of a search under open-loop load, while others publish. A partial or `busy`
answer is a miss, and [`mosaic load`](../docs/testing.md#clusters-and-load) checks every answer. Times are from descriptors, without extraction,
except under [Features](#features). `a (b to c)` is a median and its range.

Except under [Separate machines](#separate-machines) and [Large collections](#large-collections), peers are real processes
on loopback, on a virtual machine with 32 AMD EPYC cores and 125 GiB. **Quiet** means that it ran nothing else, though its
host did. **Busy** means that it ran other work, which inflates even CPU times. Run the scripts after `make`, with
`PYTHONPATH=scripts python3`. Each figure names the commit that it was measured on. Only those at `5ddd0ac`, or marked as
today's default, have the [second look](second-look.md), which costs more and finds more.

## The search tail

`bench/tail.py --peak 2734`, quiet: 16 peers, 10,000 synthetic images and growing, 1,367 searches a second, and 2 publishes
for every 5 searches. That is half of the best peak measured, which is the highest rate with 99.9% of answers complete and a
p99 under 50 ms. One run at `6f9fed5` found a peak of 2,187. Three runs, calm at `6f9fed5` and the others at `bd46560`:

| network | search p99, ms | target | |
| --- | --- | --- | --- |
| calm | 8.5 (7.4 to 20.1) | 10 ms | met in two runs of three |
| 1% of packets lost | 9.0 (8.6 to 9.2) | 20 ms | met |
| one peer slowed by 200 ms | 10.3 (7.6 to 89) | 20 ms | met in two of three; the third was 98% complete |
| three regions, 150 ms apart | 9.3 (8.6 to 9.3) | 300 ms | met in both runs that finished |

![Search p99 on each network](search-tail.svg)

- In the runs that missed, the host kept the virtual cores waiting for 90 to 170 s in all. The tail has
  [no single cause](search-tail.md): a search makes five or more visits to threads that are half busy.
- Loss costs 4% more messages and a slow peer none, against a target of 15% (`ccee761`, one run).
- At three times peak, 4,770 searches a second complete (4,447 to 5,542), against a target of 90% of peak: publishes give way,
  and the rest are told `busy`. In the second second afterwards the p99 is 19 ms (7 to 32).
- One peer alone peaks at 1,742 and 3,010 searches a second on six shared cores, and at 840 and 1,210 with `--max-cores 1`
  (`bench/one_peer.py` at `5c407c5`).
- These targets assume a hard recall of 0.96. That is shown on the copy set below; synthetic hard queries reach about 0.93.

## The standard benchmark

`make bench`, quiet: 16 peers and 2,000 images, with 100 searches, 20 publishes and 2 removals a second. The two commits
ran in turn, four times each, and every answer was complete and right. The CPU figures include the peers' idle cost.

| | 0.2.0 | `98414ae` | ratio of the medians |
| --- | --- | --- | --- |
| search p99 in ms | 3.64, 4.05, 3.41, 3.56 | 4.23, 3.76, 3.88, 3.92 | 1.08, worse but within the range |
| search p50 in ms | 1.84, 2.03, 1.78, 1.78 | 2.00, 1.88, 1.90, 1.92 | 1.06, worse but within the range |
| CPU a search in ms | 6.0, 5.1, 5.8, 4.7 | 7.3, 5.2, 6.1, 7.1 | **1.22, worse** |
| datagrams a search | 65, 47, 85, 42 | 98, 58, 69, 111 | 1.5, worse but within the range |
| publish p99 in ms | 235, 248, 243, 240 | 280, 274, 259, 271 | **1.13, worse** |
| CPU a publish in ms | 16.7, 18.2, 14.7, 15.2 | 17.5, 16.9, 15.7, 17.5 | 1.08, worse but within the range |
| hard recall@1 | 0.922, 0.925, 0.929, 0.924 | 0.924, 0.919, 0.931, 0.930 | 1.00 |

The searches run while the preload is still being balanced, and those moves [explain the spread](first-working-version.md#why-16-peers-looked-worse-than-020):
in the other order, CPU a search was 1.02 and datagrams 1.05. A publish p99 of 1.10 times in the first 20 s is not explained.
Today's search costs about 7% more than these in p99 and CPU, for a hard recall of 0.965 ([five runs each](second-look.md#when-to-look-again)).

## CPU, beside Faiss

`bench/search_cpu.py` at `6f9fed5`, busy, five rounds in turn with Faiss. Ours is the sum over 8 peers, with HTTP and
encryption, on a copy set of 100,000 images. Faiss 1.15 runs in process with AVX-512, and votes. The
[journal](search-cost.md) has its settings and our profile.

| search, and its hard recall@1 | CPU, ms |
| --- | --- |
| Mosaic, `max_words=36`: 0.964 | 0.88 (0.83 to 1.11) |
| Faiss: 0.961 | 1.65 (1.63 to 1.71) |
| Mosaic, default: 0.976 | 1.38 (1.27 to 1.40) |
| Mosaic, `max_words=104`: 0.981 | 1.61 (1.49 to 1.77) |
| Faiss: 0.980 | 2.37 (2.33 to 2.57) |

![CPU for a search, Mosaic and Faiss](search-cpu.svg)

| target | measured | |
| --- | --- | --- |
| a search costs half of Faiss's, at recall 0.96 and 0.98 | 0.53 and 0.68 of it | **missed**: lookups wait for memory, and the kernel takes 16% |
| a publish, with four durable copies, costs no more than Faiss's adding one in memory | 4.85 ms (4.64 to 5.02) against 2.0 to 2.5; `bench/store/publish_cost.py` at `23dd4bf` | **missed**: 190 datagrams and their wake-ups alone cost what Faiss does |
| ten times the images cost at most 1.5 times the CPU a search | 1.27 times on 8 peers. On 3 peers 1.37, 1.41 and 1.67; `bench/growth.py` at `6f9fed5` | met on 8 peers |

## One peer's share at full size

`bench/store/whole_peer.py COPY_SET` at `82aa0ac`, three runs: one process with 8 million postings and their records, a
vocabulary of full size, and the tables of 60,000 peers, which are filled but idle.

| | measured | target | |
| --- | --- | --- | --- |
| private memory at rest | 43 to 46 MiB | 64 | met |
| during a bulk load | 60.0, 61.1, 62.9 MiB | 64 | met |
| under a heavy mix, growing to 9.4 million postings | 63.0, 63.2, 65.0 MiB | 64 | marginal |
| disk, without thumbnails | 182 bytes a posting | 200 | met; thumbnails above 5 KB would pass it |

A lookup takes about 5 µs when its pages are cached, and 0.10 to 0.15 ms from a quick disk when they are [not](cold-reads.md).

## Features

`bench/features.py --images 10000` at `ee0b85f`, quiet, three runs on 8 peers. These times include extraction. Single
pictures are medians over 17 photographs of 1.5 to 20 megapixels, or small copies of them up to 800 pixels wide. The folder
has 719 tiles of up to 512 pixels.

| | over HTTP | by command |
| --- | --- | --- |
| search by a small copy | 70 ms (54 to 75), or 120 (100 to 132) after a pause | 120 ms (111 to 121) |
| search by a photograph | 169 ms (168 to 180) | 230 ms (219 to 247) |
| publish a photograph | 177 ms (172 to 177) | 258 ms (240 to 263) |
| publish the folder | | 3.7 s (3.7 to 4.7) |
| search for each picture of the folder | | 4.1 s (3.9 to 4.4) |
| remove the folder | | 1.7 s (1.6 to 1.7) |
| restart a killed peer, until it is ready | | 2.8 s (2.0 to 2.9) |
| leave, until the process ends | | 4.1 s (3.1 to 4.2) |

Most of a search by picture is decoding and extraction. A restarted peer waits for its old leases, but searches through it
work at once. Leaving grows with the data: 14 s for 8.5 million postings (`bench/repair.py`, busy, one run).

## Crashes and churn

`bench/faults.py`: 32 peers and 10,000 images, with every image audited and found afterwards. `kill-two` kills two
holders of one range under 200 searches and 20 publishes a second. Seeds 1 to 3, with load averages of 60 to 210 when busy:

| | `7464209`, busy | `14032ef`, busy | `7cf1ecf`, quiet | target |
| --- | --- | --- | --- | --- |
| complete searches at the survivors | all 8,778 | all 8,788 | all 8,750 | 99.9% |
| search p99, calm, ms | 25.0, 16.2, 8.3 | 8.2, 9.8, 10.1 | 4.9, 4.5, 4.8 | |
| search p99, with the two killed, ms | 40.3, 19.5, 9.7 | 9.8, 10.2, 8.0 | 5.7, 5.5, 6.0 | twice calm |
| slowest publish, s | 3.5, 2.8, 3.0 | 2.9, 3.2, 3.6 | 3.0, 3.6, 3.1 | 5 |
| every range back at 4 copies, s | 4.5, 3.3, 3.6 | 4.4, 3.4, 3.4 | 3.3, 4.0, 3.2 | 60 |

`churn` replaces 300% of the peers an hour for 30 minutes, and kills each with a chance of one half, under 50 searches and
5 publishes a second. Requests also go to the peers that depart. One run each, busy, with the same seed and 46 peers replaced:

| | `7464209` | `14032ef` |
| --- | --- | --- |
| lost images or wrong answers | none | none |
| complete searches | all 90,305 | all 89,959 |
| search p99 in the worst minute | 14 ms | 11 ms |
| publishes not acknowledged | 2 of 9,101, both unanswered | 3 of 9,049 |
| slowest acknowledged publish | **5.4 s**, when two peers died 2 s apart | 4.8 s |
| slowest sync of a probe on the same disk | 67 ms | 102 ms |

A run of 0.2.0 was cut short in its tenth minute, in which no publish was acknowledged. The shared disk stalled at that
time, but we did not confirm that as the cause.

A killed peer's 8 to 10 million postings are back at 4 copies in 15 to 31 s (`bench/repair.py`, busy, three runs).

## Many peers on one machine

`bench/many_peers.py --peers 1920 --images-each 2 --seconds 12`, quiet. That is 60 peers to a core, with their share of the full
load: 160 searches and 64 publishes a second. The two commits ran in turn, three times each, and every answer was complete.
The host kept the cores waiting longer in 0.2.0's runs (9 to 33 s against 2 to 11), which may explain some of the gain.

| | 0.2.0 | `7464209` | target | |
| --- | --- | --- | --- | --- |
| search p99 in ms | 15.7, 50.5, 29.7 | 11.7, 10.3, 11.6 | 50 | met |
| publish p99 in s | 1.7, 1.6, 1.7 | 1.5, 1.3, 1.3 | 5 | met |
| search p99 during ten times the searches | 1,156, 578, 1,764 | 726, 359, 476 | | |
| search p99 straight afterwards | 22.4, 21.5, 22.9 | 13.8, 11.0, 13.3 | 50 | met |
| busiest peer over the mean, then: CPU, lookups, postings; medians | 3.1, 6.5, 2.0 | 3.3, 3.5, 2.2 | 2 | **missed**, in runs this short and without a seed |

## Separate machines

The goal is 60,000 peers on 1,000 machines, with 5,000 searches and 2,000 publishes a second and 3% churn an hour. **It is not met.**
A network of that size on 250 machines [collapsed under load](#sixty-thousand-peers). The largest that carried its share has 12,000 peers.

Each machine is a two-core virtual one with 60 peers, started by `cluster up --hosts`. The first has eight cores. Their traffic
passes through tunnels on the same cores, and their speeds differ by two times or more. Each network gets a seed that was trained
on the same kind of images, and then 10 images a peer. Each machine runs `cluster churn` at 3%, and `mosaic load --shard` with 5
searches and 2 publishes a second. Each column is one run, and none had a wrong answer. Only the last has the
[second look](second-look.md).

| | 100 machines | 100, slower hosts | 200, slower hosts | target |
| --- | --- | --- | --- | --- |
| commit, and seconds measured | `8d331b8`, 40 | `e6dde78`, 60 | `5ddd0ac`, 70 | |
| words in the seed | 211,674 | 211,674 | 253,596 | |
| search p50, p99, p99.9 in ms | 9.2, 18, 26 | 30, **114**, 207 | 60, **383**, 1,288 | p99 of 50 |
| complete answers | 100% of 19,974 | 100% of 29,983 | **99.84%** of 70,339 | 99.9% |
| publish p99 | 2.6 s | 1.9 s | 3.8 s, with 0.6% `busy` | 5 s |
| busiest peer over the mean: CPU, lookups, postings | **2.5, 2.03**, 1.8, with the faults below | **2.1**, 1.9, 1.5 | **2.5**, 1.9, 1.5 | 2 |
| hard recall@1 | 0.86 to 0.88 | 0.86 to 0.88 | 0.94 | |
| most private memory under load | 16 MiB | 13 MiB | 34 MiB | 64 |
| a peer's second: CPU, datagrams, bytes | 4.1 ms, 66, 17 KB | 8.4 ms, 65, 17 KB | 9.2 ms, 74, 19 KB | |
| the same when idle | 0.9 ms, 7, 1.3 KB | 2.0 ms, 9, 1.6 KB | 2.5 ms, 11, 4 KB | |
| a search alone, idle cost included | | 52 ms, 461, 100 KB | 68 ms, 532, 119 KB | |
| a publish in bulk | 36 ms, 724, 255 KB | 76 ms, 720, 250 KB | 87 ms, 764, 254 KB | |
| bulk publishes a second | 1,286 | 939 | about 1,500 | |

- **The p99 is met only on the faster hosts, and without the second look.** The two runs on 100 machines sent the same traffic, one for
  twice the CPU. The faster also had three region labels, without delay. On the slower hosts, bare datagrams in a search's pattern
  [take 48 ms](many-peers.md#one-core-or-two-on-separate-machines) at p99. Among the 200, the worst waited for their hosts half of the time.
- **Balance is missed in CPU.** A team's first holder takes all its writes. A [model](full-size-balance.md) of 60,000 equal peers gives 2.3.
- The peer that imports the seed takes more memory for a while: 33 to 57 MiB.
- Pruning leaves about 130 of a search's 300 descriptors to look up. No run had a false alarm.

In the next minute of the run on 200, the hot words changed and a machine was destroyed. Searches were 99.82% complete, with a p99 of
536 ms, and publish p99 was 4.0 s. Repairs ended within about 25 s. Afterwards 597 sampled images were found and had their copies.

The run at `8d331b8` went on through these faults, in this order and under the same load. Afterwards 196 sampled images were found
and had their copies.

| | complete searches | search p99 | publishes acknowledged, p99 | recovery |
| --- | --- | --- | --- | --- |
| two machines are cut off and lose power for good; 30 s | 100% | 19 ms | all, 3.7 s | repairs end within about 20 s |
| a tenth more peers join at once; 35 s | 100% | 21 ms | all, 1.3 s | ready within 1.4 s |
| 11 machines are cut off, with their clients; 20 s | 89% | 1.4 s | 93%, 8.6 s | |
| from 2 s after the heal; 56 s | 100% | 25 ms | 99.99%, 1.5 s | |
| three regions move 150 ms apart; the first 10 s | 100% | 170 ms | **79%**, 2.2 s | |
| the next 32 s | 100% | 172 ms | 99.6%, 2.2 s | |

### Sixty thousand peers

One run at `5ddd0ac`, on 250 machines with six cores and 240 peers each. The full load needs about three quarters of what such a
machine's tunnel can pass, and more than the slowest can. The [journal](sixty-thousand-peers.md) has the course of events.

| | measured |
| --- | --- |
| ready 25 s and 50 s after the founding | 59,234 and all 60,000 |
| most private memory, sampled every 8 s | 60 MiB during the founding, and 27 MiB from the first load on |
| the preload | **stopped at 62,000 images**, behind two saturated machines. It went on 100 s after we destroyed those |
| the full load, twice | **collapse:** within 20 s of the first, about four searches in five were refused |
| then a quarter of it, for 80 s on 57,120 peers | 43% of 98,747 searches were complete, 39% partial and 19% `busy`. All 40,457 publishes were `busy`. No answer was wrong |
| then no load, for 55 s | **no recovery.** The machines stayed 92% busy, so we could not check that the images were still there |

A [simulated model](full-size-collapse-remedies.md) shows three causes. `b5c541b` removes the one that outlasts the load there, and has not run at this size.
An [earlier network](thousand-machines.md) was founded on 1,000 machines at `8d331b8`, and not loaded.

Gossip at this size is **simulated** (`gossip_scale news`, one run each, when its [budget](gossip-budget.md) was added), with news at the rate that 3% churn causes:

| peers | datagrams a peer sends in a second | bytes | news reaches all in |
| --- | --- | --- | --- |
| 6,000 | 2.4 | 348 | 3.0 s |
| 60,000 | 2.8 | 1,136 | 4.3 s |

A peer that joins 60,000 has its tables after 5.5 s, for 0.28 s of CPU and 5.7 MiB.

## Large collections

Such machines with one or two cores and one peer each, a seed of 4,124 words and synthetic images. A [patch](large-collections.md) chose the
first holders. The first two columns are one run of 0.2.0 with `b9c1d0e`, on 128 machines. The last is one run of 0.3.0 on 144 machines
with 180 cores, which took 57 minutes to load and held 2.18 TB.

| images | 100,000 | 1 million | 10 million |
| --- | --- | --- | --- |
| bulk publishes a second, around that size | 2,709 | 3,425 | 2,348 |
| one look, as in 0.3.0: hard recall@1 | 0.818 | 0.786 | 0.717 |
| p50, p99, p99.9 in ms, at 450 searches a second | 9, 22, 37 | 9, 21, 32 | 10, 19, 26 |
| CPU a search, idle cost included | 13 ms | 10 ms | 25 ms |
| **today's default**, with the [second look](second-look.md): hard recall@1 | | | **0.946** |
| p50, p99, p99.9 in ms | | | 12, 33, 42 |
| CPU a search | | | 44 ms |
| most private memory | 18 MiB | 42 MiB | **261 MiB** |

- At 10 million, searches came from 36 client-only peers that had the second look, and could switch it off. Recall is of 2,017 queries there, and of 3,000 before.
- Waits are on warm caches. The default's p99 was 35, 33 and 32 ms in three spells of 20 s. **The first spell, on cold caches, had 163 ms and 2% `busy`.**
- Easy recall@1 was at least 0.998, and there was no false alarm. At the end 3,602 sampled images were found and had their copies.
- **Hard recall misses 0.96.** With `exhaustive=true` it was 0.973.
- At 10 million a peer held 83 million postings, ten times its share at full size, and more than its machine's memory.
- **Extrapolation:** one look lost 3 and then 7 points of hard recall for each tenfold step. The default lost 1.5 between 900,000 images
  [in one process](second-look.md) and 10 million, and had 0.94 with a full-size vocabulary. At 400 million images we would expect about 0.9,
  and waits set by the disk. So few sizes are thin grounds for either.

## The simulator

| commit | seeds of 3 to 16 peers | seeds of 100 peers | failed | simulated seconds | acknowledged writes |
| --- | --- | --- | --- | --- | --- |
| `5ddd0ac` | 9,872 from 3100001 | 332 from 3200001 | none | 1.9 million | 2.2 million |
| `b5c541b`, which changes one pause beyond 40 peers | 1,223 from 3300001 | 155 from 3400001 | none | 250,000 | 300,000 |

The first row took 24 minutes with 9 jobs, on a busy machine with 32 cores.

At `5ddd0ac` a test noticed each of the 80 mutations, in 32 minutes with `--jobs 6`.

## Not run

- Any load, churn or fault on 1,000 machines.
- A load that 60,000 peers carry.
- Any benchmark of `b5c541b`, whose janitor retries less often beyond 40 peers.
- Today's default search on 16 peers at peak, or beside Faiss.
