# When a hot word should split

Some or all of the code behind this entry was [left out](left-out-after-0.5.0.md).

## In an outage

Among 3,000 real peers the busiest served 8.6 times the mean's lookups in the faulty half of [the rehearsal](trial-step-a.md), at `f5658c8`. We had two suspects: hot words that cannot split in an outage,
and reads that fall on one surviving holder. The peers' own counters decided it. The busiest came in threes with equal rates (8.6, 8.3, 8.2; then 5.4, 5.4, 5.2), and had only twice the mean's messages of reads.
So they were whole teams with one word for which each search fills a datagram. The rehearsal changes its hot words 15 s into the cut, and nothing split until the outage was over.

Among teams, words now split for traffic in an outage too. Only three quarters of a holder's reads count then, since a mate may be about to return. Splits for length still wait.

| 120 simulated peers, an eighth lost, and then a word turns hot | before | after |
| --- | --- | --- |
| busiest peer's lookups over the mean, 10 to 20 s later | 9.7 | 2.3 |

The rest is that test's other words, which are too few to fall evenly and too short to split. We built nothing for lone survivors.

## When a load begins

The first 10 s of load were among the rehearsal's worst, with no fault. Every peer then stands far above a stale mean, and asked 24 others for their loads. It now asks six first, and stops if they show that all have got busy alike.
Among 120 simulated peers, that took the samples from 50 datagrams a peer to 16.

The calm half also had 364 splits among 750 teams, for eight hot clusters. Our explanation, which we did not test by itself: those clusters draw 40% of the lookups to a few teams, a sample of 24 seldom meets one, and so
ordinary teams seem to have 1.6 times the mean. Teams used to bear one mean peer's excess for 2 s before they split a word. They now bear it for 8 s. A team with over 3.6 times the mean starts as soon as before.

`experiments/simulated_balance.cpp`, shortened to three images a peer and the first 60 s of load, or 100 s among 480. One run each. Datagrams are those sent and received in a peer's second.

| peers | an excess is borne for | splits | words | epochs | MB filled | datagrams | busiest over mean: lookups |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 480 | 2 s | 41 | | 248 | 17 | 73.5 | 1.59 |
| | 10 s | 12 | | 251 | 27 | 70.9 | 1.68 |
| 1,200 | 2 s | 107 | 1,427 | 250 | 18 | 84.9 | 1.66 |
| | **8 s** | 55 | 1,050 | 367 | 36 | 82.1 | 1.66 |
| | 8 s, and ranges move for reads above 1.8, not 1.6 | 61 | 1,092 | 221 | 18 | 81.0 | 1.92 |
| 1,200, another seed, hot words that the seed did not know | 2 s, with moves above 1.8 | 120 | 1,477 | 344 | 21 | 86.4 | 1.90 |
| | 8 s, with moves above 1.8 | 74 | 1,145 | 431 | 31 | 83.9 | 1.82 |

From second 5 to 30, the datagrams of the third and fourth rows were 91.1 and 84.1. The price is that the balancer moves some ranges whose words would have split.
Holding it back too saved another datagram, but took the balance too near its limit of 2, so we left it.

## On real peers

The whole rehearsal on 3,000 peers, one run each, over an hour apart. The later build has other changes too, such as one vote for all of a team's ranges, so only the splits and lookups can be put down to this entry.

| | `f5658c8` | with these changes |
| --- | --- | --- |
| calm half: splits; postings handed over, for each peer | 364; 373 | 143; 142 |
| its busiest peer over the mean: CPU, lookups, postings | 2.01, 1.79, 1.82 | 1.78, 1.75, 1.58 |
| faulty half: the same | 2.76, 8.62, 2.37 | 1.83, 2.44, 2.07 |
| its peers with over twice the mean's lookups | 86 | 10 |

Another run without these changes had 4.45 in lookups, so the first column varies widely. Four shorter runs with them, with halves of 50 s and only the cut, had 2.58, 2.28, 2.46 and 2.67.

**The target of 2 is still missed under faults**, in lookups and postings. By arithmetic, counting three quarters of the reads lets a team stay at 2.1 for as long as an outage lasts. Counting them all would
split a word at most teams that lack a member, just when the network has least to spare. We did not try it.
