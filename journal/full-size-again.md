# 60,160 peers again

## The question

[24 machines](twenty-four-machines.md) now carry their share of the load with default settings, also through faults and at three times the share.
Does the whole network carry 5,000 searches and 2,000 publishes a second, where [0.6.0 collapsed](where-the-time-goes.md)? Only this size has 52 hubs for a publish, 256 machines in every search, and a gossip that must reach 60,000.

## The answer

**It no longer collapses, and it misses the targets.** Over 130 s of the whole load, 97.6% of the searches were complete and 92% of the publishes saved. 0.6.0 had none of either. No answer was wrong.
At half the load both were over 99.4%. These are of the second of two builds.

## Method

256 virtual machines of eight cores ran 235 peers each, with default settings, no labels, an MTU of 1,500, a seed of 26,035 words and 60,160 preloaded images. Under load the hosts took over a third of the time of 20 to 30 machines, and those are counted.
The long spell, its faults and the flood count the requests of 228 machines, without the 28 that were to get a fault. Those sent their load all the same.
Each figure is one spell. The borrowing cost 806 core-hours, of which the start took 120. [The summaries](experiments/full_size_again) are as the trial wrote them. The counts of late hearings, redirects, slow peers and short ranges are from the peers' metrics.

Two builds ran, each in a network of its own. The **first** is e89ab268. The **second** adds a5b7b611, which suspends a queued machine from a round trip of 0.8 s in place of 5, and passes over hubs that lag by 10 ms in place of 50.
We did not separate those two. Later commits have not run at this size. Among them are [a second word](a-second-word.md), a quicker door, and a wider count of the machines that are as slow, which suspends somewhat later.

| bare processes on the same machines, 5,000 searches a second | p50, ms | p99, ms |
| --- | --- | --- |
| each waits for 32: **the limit** | 14 | 154 |
| each waits for 110, with 35 datagrams in a process's second | 109 | 465 |

The machines of [the earlier run](where-the-time-goes.md) had 17 and 61 for the first row. So these had a longer tail, and the target of 125 ms is below their limit.

## The load

| build | load | searches complete | without starved machines | p50, ms | p99 of all answers | publishes saved | their p50, s | datagrams in a peer's second |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 0.6.0 | a quarter | 96 to 98% | | 48 to 53 | 791 to 1,405 | 96 to 99% | 2.1 to 4.3 | 37 to 88 |
| | the whole | 0% | | | | 0% | | 123 |
| first | idle | | | | | | | 3.8 |
| | a quarter | 99.81% | 100% | 21 | 174 | 99.99% | 1.4 | 17 |
| | half | 99.55% | 99.997% | 22 | 259 | **79%** | 3.8 | 27 |
| | 5,000 searches alone | 99.86% | 99.93% | 35 | 312 | | | 36 |
| | the whole, at one machine's peers | about 99% | | | | **5 to 45%** | | |
| second | half, as a step | 99.49% | 99.79% | 24 | 233 | 99.78% | 3.4 | 27 |
| | the whole, as a step, for 30 s | 98.7% | 99.84% | 37 | 604 | 98.7% | 4.9 | 53 |
| | the whole for 130 s, with churn and other hot words at 90 s | 97.6% | 98.6% | 52 | 1,707 | 92.3% | 4.8 | 64 |
| | three times the whole | 49%, or 86% of those let in | | | | 25% | | 101 |
| | the whole, from 5 s after that | 96.4% | | | | 97.2% | | 76 |
| target | the whole | 99% | 99.9% | 35 | 125 | 99% | 2.5 | 35 |

The next 50 s of that long spell had 97 to 99% of the searches and 92 to 98% of the publishes. Founding took 58 and 67 s, and the preload kept its pace of 2,000 publishes a second.

### Faults at the whole load

| seconds | event | searches complete | publishes saved |
| --- | --- | --- | --- |
| 180 to 200 | other hot words; a machine dies; another is capped at 15 Mbit/s | 93 to 94% | 43 to 60% |
| 210 to 230 | a tenth is cut off for 25 s | **61 to 74%** | 0 to 6% |
| 230 to 240 | it returns | 71% | 34% |
| 250 to 260 | 20 s later | 97.8% | 99.2% |

The target was 98% in every 10 s. [6,000 peers](twenty-four-machines.md) meet it, but two of their 24 machines take no team's majority. [A simulation](through-a-cut.md#the-last-holders-account) has since shown two causes here, of which one is mended.
Afterwards 1,966 searches found their image, none was wrong, and 14,127 removed ones were gone. 854 images had their copies, but **145 checks were given up**. Those that we read were audits that stayed `busy`, so those images' copies are not shown. 2,003 ranges still lacked a fourth copy four minutes after the death.

## Where the time goes

The second build, at the whole load as a step.

| ms until, median / p99 | half the load | the whole |
| --- | --- | --- |
| a search is planned | 2.0 / 13 | 2.0 / 20 |
| its first lookups are sent | 3.2 / 22 | 3.3 / 35 |
| half are answered | 11 / 114 | 13 / 200 |
| 90% | 13 / 138 | 18 / 292 |
| the last | 20 / 181 | 32 / 540 |
| it is answered | 23 / 233 | 36 / 718 |
| **times the limit** | **1.7 / 1.5** | **2.6 / 4.7** |
| a publish's record is saved | 53 / 3,313 | 197 / 4,130 |
| half of its shares | 1,109 / 4,231 | 1,296 / 5,092 |
| 90% | 1,377 / 5,203 | 1,644 / 6,652 |
| the last | 3,094 / 7,750 | 4,316 / 9,350 |

| the median machine (the worst tenth) | half the load | the whole |
| --- | --- | --- |
| peers computing | 7% (10) | 14% (18) |
| sending: peers in the kernel | 4% (6) | 7% (8) |
| tunnels, generators and all else | 12% (13) | 14% (16) |
| waiting for the disk | 1.1% (2.0) | 1.2% (1.8) |
| waiting for the host | 8% (28) | 13% (34) |
| idle, waiting for others | 66% (45) | 49% (34) |

**The slowest searches are those of starved machines.** At the p99, half of the lookups take 200 ms already, so the queue is the asker's own. The median machine's own p99 is 108 ms.
**The last shares wait for a machine that is being suspended.** That is over half of the median publish. About 700 to 1,200 peers were listed as slow whenever we looked, and which ones kept changing.

## What stands in the way

1. **Starved machines come back too soon.** Without writes their queues drain, they pass their trials, and they queue again. Each time all publishes wait 3 to 5 s, and 235 facts go to every peer twice. Gossip took 7 datagrams of a peer's second, where it takes 0.9 at half the load.
   [A simulation](starved-hosts.md) has since tried cures for this and the next. One fact for a whole machine is not tried.
2. **Late hearings make work.** They rose from 4% of the searches in the step to 49% in the long spell, and from 35 datagrams a search to 98, or 180 in the faults. A late one turns to another panel at once, and success refunds it.
   [A gentler turn](experiments/gentler_hearings.diff) fails a test of resilience as it stands, and no rig on one computer has shown the storm yet.
3. **New hot words.** Searches fell to 91%, and took 40 s to recover. The busiest peer served 1,129 lookups a second over that spell.
4. **Repairs are slow under load,** and their routes queue behind the gossip's budget. Afterwards a search met six redirects.
5. **The sum.** Without any of these, a peer sends about 45 datagrams a second: 26 for reads, 3 for hearings, 12 for writes and 4 for control. The starved machines bear about 35.

## Mistakes

- We chose how long a queue is borne on 16 and 24 machines, where it is right. It cost the first network, and about 250 core-hours.
- The trial's rise would have spent the main spell at a quarter of the load, since publishes missed at half. We had to stop it by hand.
- We stopped the first build's whole load before its report, so that row is from one machine's counters.
- The hot words changed in the same second as the first faults, so their effects are mixed.

## On one computer

With their share of the load, 3,000 real peers on 32 cores completed every search and publish in three runs of two spells (083ef8a7). The search p99 was 15 to 44 ms in five spells and 87 in one, for a target of 50. The host took 89 s of CPU in that run.
4,800 peers could not be measured. A peer has seven threads, and the system there refused further tasks.
