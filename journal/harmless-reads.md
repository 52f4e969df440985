# Reads that hurt nobody

## The problem

[Among 60,160 peers](where-the-time-goes.md), a quarter of the load took the vocabulary from 26,102 to 46,600 words in two minutes. Every peer hears of every split, so gossip followed:
7.7 datagrams in a peer's second at 3 retirements a second, 31 at 29, and 59 at 78. A search's first messages rose from 188 to 202, and hard recall stayed at 0.96.

None of it was needed. A word could split from 3 lookups a second, if its holders had 1.6 times the mean. The mean peer served 5.5 and the busiest 70, which is under 1% of a core.
We had made evenness the target, and at that size evenness costs more than the load.

[This program](experiments/hot_rates.cpp) sends the full load's queries through the seed, with no peers:

| lookups a second at a holder | hottest word | words over 12 | over 35 | over 250 |
| --- | --- | --- | --- | --- |
| the seed's hot clusters | 221 | 4,206 | 755 | **0** |
| two other sets | 4,362; 5,481 | 3,705; 4,083 | 154; 169 | **53; 43** |

So some splits are needed, but about 50 and not 20,000.

## Options

The first three were judged by arithmetic.

| option | verdict |
| --- | --- |
| more holders for hot words | No. Relief by 20 times takes 76 more copies, and their writes. A split takes four. |
| caches | No. Edited queries never repeat. |
| tell of splits by redirects alone | No. A peer searches every 12 s, so one change in 12 s gives most searches another round. |
| compare rates with at least 150 a second, from 500 peers on | The first try. Among 528 peers at a quarter of the load, 208 words stayed 208 instead of becoming 499. Gossip halved, the p99 went from 40 to 42 ms, and the busiest peer from 32 lookups to 52. But relief began only at 240, too near the target of 250, and 499 peers behaved quite unlike 500. |
| **with at least 125, which falls with the square of the size below 500 peers** | Chosen. The old target, twice the mean, becomes twice this rate. Relief begins at 200. |

Splits and moves use the same rate. Among 100 peers it is 5 a second, so small networks hardly change. Those of a few hundred may now have a peer with over twice the mean's lookups, though with fewer than 250.

## Results

One run each.

| | before | after |
| --- | --- | --- |
| words after 30 s, from 208: 528 real peers behind limited lines, 15% of their load, other hot words after 15 s | 317 | 208 |
| words after a minute, from 64: 500 simulated peers, one word with 100 lookups a second at each holder | 118 | 64 |

The real peers had two crowded cores, which could not bear more of the load. Both builds logged about 600 suspensions there, so those runs say nothing about gossip.

A cluster that does hurt is still spread. In the simulator, 1,000 peers got 20,000 lookups a second at once, all for one cluster of 15 words:

| second | 1 | 4 | 8 | 12 | 16 | 18 | 30 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| the busiest peer's lookups | 874 | 943 | 495 | 348 | 307 | 184 | 162 |
| words | 78 | 78 | 123 | 145 | 159 | 173 | 173 |

**The target of 250 was missed for the first 17 s.** The nearer a load is to the harmless rate, the longer its holders bear with it, so a burst splits nothing.
We have not run moving hot words on real peers at a size where they hurt.

## Even successors

Among 500 simulated peers, one word drew 2,000 lookups a second at each holder. It split about 40 ways within 2 s, but the busiest peer then stayed near 250. We had suspected slow decisions, and successors that share a team.
The cause was the split itself. With 25 samples for each centre, k-means leaves some centres near the middle, and one of those drew a tenth to a fifth of all new lookups. Its list was often too short to split again.

| the busiest peer's lookups a second, 12 to 14 s after the load began | six seeds |
| --- | --- |
| k-means, with keys chosen so that busy successors share no team, and relief by the busiest holder's rate | 155, 185, 238, 244, 256, 265 |
| the same without those two, four of the seeds | 185, 238, 256, 265 |
| **the centres moved to one distance from the middle** | 85, 105, 123, 147, 158, 171 |

Those two changed no figure, with the moved centres either, and are left out. The moved centres are taken only for splits of over 8 ways, and only if they divide a held-out quarter of the sample more evenly.

The test's codes scatter alike in all directions, which is the worst case. With synthetic images and 60,000 peers' words, one round of splits left the hottest word with 1.59 of a team's lookups, against 1.54, and hard recall went from 0.9630 to 0.9625.
So this is unlikely to cure the busiest peers on [24 machines](twenty-four-machines.md).
