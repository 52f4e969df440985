# Balance that makes little news

## The problem, and how we knew

Every new route and every retirement is news for every peer. With their share of the full load, 960 peers decided 977 epochs
in 150 s. Among 60,000 that would be 60,000 epochs, just as the measuring begins. And 6,000 peers had missed the target of 2 all the same.

That many peers do not fit a machine, so `experiments/full_size_loads.cpp` counted what each of a seed's 211,674 words would store
and be asked. Dealt at random to 15,000 teams, with no balancing, as shares of the mean:

| | mean peer | teams above 1.4 | above 2 | busiest |
| --- | --- | --- | --- | --- |
| postings | 12,000, and 36,000 ten minutes later | 11% | 0.3% | 2.6 |
| lookups | 15 a second | 18% | 7% | 6 |
| lookups after the hot clusters change | the same | 6% | 3% | 61 |

What we had feared:

| fear | finding |
| --- | --- |
| a hot cluster swamps its holders | The seed has cut it into about 1,000 words. After a change it has about 60, and the busiest peer gets 900 lookups a second until they split. That is a fraction of a core, by arithmetic: no network that we ran is large enough to show it. |
| the most popular image | It draws 36 searches a second, not 300. Each holder of its record sends about 130 more datagrams a second. |
| a third of all words pass the floor of 4,000 postings | The limit follows the mean peer upwards. About 30 words pass it. |
| one publisher's catalogue | It is real: see below. |

## Options

`experiments/full_size_policies.py` plays rules on those counts, with no noise and no delay. A split is 600 bytes of news.
A move is one route, but about nine epochs for its members.

| a word splits above | if its team is above | a range moves above | splits | moves | busiest |
| --- | --- | --- | --- | --- | --- |
| 1/3 (as before) | 1.2 | 1.4 | 6,640 | 1,701 | 1.40 |
| **1/3, hottest first, until the team copes** | 1.7 | 1.8 | 2,764 | 51 | 1.80 |
| 2/3, the same | 1.7 | 1.7 | 1,862 | 819 | 1.70 |
| 1, the same | 1.7 | 1.7 | 1,008 | 1,625 | 2.25 |

We took the second, at 1.75 for both. The third makes less news, but a split needs no epoch and stalls no lease. We did not pace
splits by the network's size, since gossip carries a burst of that size at once. With it came:

- **The mean leaves out the peer's own team.** It was 4 of about 14 samples, so a team at 3 saw itself at 1.9.
- **A team's reads are the mean of its four,** which halves the noise. The mean peer is sampled afresh just before a split.
- **Lookups that come to a retired word are no load.** They go on until the news has spread, and would have given its range extra holders.
- **A sharp fall restarts the patience.** A smoothed rate of 60 takes 23 s to fall below 1.2, so the range of a word that had split still looked hot.
- **In teams a list of 200 postings may split for traffic,** since extra holders cost more there than a border does. We did not measure what that costs in recall.
- **Merges wait 30 ms for each peer.** After one change of the hot clusters, 960 peers merged 400 words within 90 s. Among 60,000 that would be 25,000 facts that relieve nobody.

## Results

`bench/balance.py --peers 960` on six cores of a busy machine, 150 s, one run each. The builds differ in other ways too.

| | `9b3c8a0` | `65b61dd` |
| --- | --- | --- |
| epochs during the preload, and under load | 52, 977 | 108, 131 |
| splits | 45 | 50 |
| reads that went by a stale route | 0.149% | 0.009% |
| busiest over mean in lookups, each 30 s | 3.1, 2.8, 1.7, 1.6, 1.5 | 2.6, 1.9, 1.9, 1.8, 1.7 |
| in CPU, each 30 s | 2.1, 2.0, 1.9, 2.1, 2.1 | 2.1, 2.0, 2.2, 2.2, 2.1 |
| over all 150 s: CPU, lookups, postings | 1.81, 1.76, 1.50 | 1.88, 1.66, 1.68 |

So there are a seventh of the epochs, and lookups are under 2 after 30 s instead of 60. Splits did **not** fall, as they had in the
model: it left out that the old floor of 1,000 postings kept words whole. Among 480 peers they fell from 29 to 20, and epochs from 639 to 135.
In a later run with a change of hot clusters, lookups were 3.3 for the next 30 s, and then 1.9, 1.9 and 2.0.

Noise adds about 0.1 in lookups and 0.2 in CPU to a window of 30 s, judging by the last three against their sum. Perfectly even peers
that each count 450 lookups would show about 1.2 among 60,000, and 1.5 in a window of 5 s.

## CPU stays at about 2, and will be higher at full size

A first holder receives every parcel of its team: 5.9 ms a second, against 3.3 for each of the others. That is 1.5 times the mean
before any unevenness, and it grows until each posting of a publish travels alone.

| option | result |
| --- | --- |
| each holder leads a quarter of the ranges (`experiments/rotating_first_holders.diff`) | 1.45 instead of 1.88, but only by raising the mean from 3.9 to 5.5 ms. The busiest went from 7.4 to 8.0, and the six cores saturated. Dropped. |
| readers avoid the first holder | It raises the others' lookups by a third, as we [later measured](full-size-balance.md). |

A catalogue has 256 keys, and a named publish makes two prompt writes to one. With 2,000 publishes a second from one publisher,
each key takes 16. We gave 480 peers two keys to get that rate: their first holders used 10.4 ms instead of about 6, which is 2.6 times the mean.
Every answer was complete. Patient writes would cure it, and add up to a second to every named publish. We left it, and later took a
[shorter wait](full-size-balance.md).

## The load that stalled at 956,000 images

We had thought that one peer was full and that its ranges failed to move. That was wrong. Two peers with a small `--max-disk`, among 16 and
among 112, shed ranges in time, and none of 9,000 publishes was `busy`.

The network itself was full. Such a machine has 24.5 GB free, and each held about 20. With 44 peers on 11 small file systems, three loads
stalled at 65 to 85% of the space, and always in the same way:

1. A few peers refuse a write, and so give up all their ranges at once.
2. They keep the data, since those ranges are short of a holder.
3. The refills fill other machines. Within 2 to 25 s, about 90 of 128 ranges have three holders, and publishes are `busy`.

The fullest peer had 1.1 to 1.2 times the mean until shortly before, and up to 1.6 afterwards. So the 1.44 was probably an effect of the stall.
Peers that share a disk each count all its free space as their own, and so report no room only at 93%. Giving each a quarter as `--max-disk`
warned earlier, and held no more. Twenty seconds after 11 more peers had joined, the ranges were nearly whole, and then publishes succeeded.

We changed nothing. Giving up one range at a time would hold a little more, but would make publishes `busy` whenever a single peer is full.
