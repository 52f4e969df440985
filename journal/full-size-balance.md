# Who is busiest among 60,000

## The problem

The busiest peer should carry at most twice the mean. On 6,000 real peers it had 2.1 to 2.5 times the CPU, and we could afford one run of
60,000. So we predicted that run, to find what only that size would show.

`experiments/full_size_keys.cpp` sends the load generator's images and queries through the real seed (about 250,000 words) and the real deal.
`experiments/full_size_teams.py` then plays the [rules](calm-balance.md) in turns, and turns messages into CPU with costs fitted to 480 real
peers. It leaves out delays, churn, gossip, reads of records and the speeds of machines. **These are predictions**, as multiples of the mean peer:

| | postings | lookups | CPU | news |
| --- | --- | --- | --- | --- |
| as dealt | 2.55 | 3.05 | 3.2 | |
| after the preload's moves | 1.82 | 2.84 | 2.9 | 732 moves |
| settled under load | 1.73 | 1.71 | 2.9 | 391 splits, 343 moves |
| **the same, with catalogue writes gathered** | 1.73 | 1.71 | **2.3** | |
| other clusters hot: at first, and settled | 1.78, 1.69 | 8.8, 1.70 | 5.4, 2.7 | 954 splits, 369 moves |

- A team gets 39 parcels and 73 lookups a second. Its first holder takes every parcel, and so has 1.52 times the mean CPU before any unevenness.
- Teams are balanced by bytes, of which records are two fifths. A limit of 1.4 in bytes thus leaves 1.75 in postings, and in parcels.
- An hour earlier, before searches [spread their descriptors](second-look.md) and with a seed of 211,674 words, lookups began at 7.4, or 61 with
  other clusters hot, and took 3,057 splits to settle. We had been about to make very hot words split sooner and wider, and dropped that.
- Each of one publisher's 256 catalogue keys takes 16 writes a second. That was the one hot spot that no rule relieves.

## Options

480 real peers in memory on a busy machine (load averages of 70 to 180), with 70 searches and 39 publishes a second. That gives a team about
as many messages as at full size. The catalogue was cut to five keys, for the same rate at each. The options were switched in one running network,
in turn, for three spells of 30 s each.

| | catalogue's first holders: CPU over the mean, syncs a second | busiest: CPU | lookups | publish p99, s |
| --- | --- | --- | --- | --- |
| catalogue writes are prompt (as before) | 2.42, 2.43, 2.38; 10.4 | 2.65, 2.74, 2.59 | 1.95, 1.79, 1.98 | 0.94 to 0.97 |
| **they gather for 250 ms** | 1.98, 2.07, 2.00; 5.0 | 2.29, 2.23, 2.21 | 1.84, 1.80, 1.95 | 1.07 |
| they are patient, for 750 ms | 1.86, 1.88, 1.87; 1.8 | 2.19, 2.11, 2.05 | 1.76, 1.82, 1.62 | 1.52 to 1.55 |
| 250 ms, and readers avoid first holders | 1.83, 1.85, 1.83; 4.9 | 2.02, 2.11, 1.95 | 2.39, 2.45, 2.14 | 1.06 to 1.11 |

We took the second. The record waits for the intent, and a publish already takes 4.6 s after a machine is lost, so there is no room for the third.
The fourth only trades a miss in CPU for one in lookups. We had also hoped that it would shorten searches. Their p99 followed the machine's
load, from 20 to 122 ms, and showed nothing.

| not built | why |
| --- | --- |
| move ranges above 1.3 in bytes | In the model CPU falls from 2.31 to 2.21, for 1,910 moves instead of 1,075. |
| more catalogue keys | A new format, and every listing would read more. With no hot catalogue at all the model gives 2.23. |
| cheaper parcels | One costs its first holder 0.16 ms. Waking and sending are over a third of that peer's profile, and no function of ours has 2%. |
| the other holders collect parcels for the first | It would get about 22 messages a second instead of 39, but the team more, and every publish would be gathered twice. |
| move first holders off a slow machine | A write waits for all four holders, and a publish reaches about 290 teams, so it would wait for that machine all the same. The machine would save about a sixth of its CPU. Such a machine is better left out. |

**So CPU is still expected to miss**, at about 2.3 on equal machines. The cause is the one first holder, which is also what keeps the
[mean low](wide-writes.md).

## A hot range outside a team

A first holder gave a hot range more holders only if its team's mean was above 1.75. In a network that had grown from 41 peers to 112, one had a
single mate, which was idle and did not hold the range. A range at 2.95 therefore counted as 1.47, and had four holders after two minutes. That was
one simulated seed in eight. A range that is not with a team now goes by its first holder's own reads, and all eight gain holders.

They take 30 to 100 s, where a team takes about 30. Such a peer first splits the range up to three times, which restarts the patience, and may
then be resting from fruitless searches for a team. We left that.

## Checks

With both changes, 300 seeds passed at the usual sizes, 34 with 100 peers and 16 with 220. Catalogue writes wait longer only above 200.
No test checks that a publish marks its catalogue writes, since that takes so many whole peers. The syncs above show it.

`bench/balance.py --spells 6` at `4589160`, one run of 480 peers: over 180 s the busiest had 1.66 times the mean CPU, 1.55 in lookups and 1.50 in
postings, after 22 epochs and 5 splits. That size flatters, since a team gets a third of the parcels and there is no hot catalogue.
