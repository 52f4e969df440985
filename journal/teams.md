# Teams of four

## The problem, and how we knew

After a burst of ten times the searches, 1,920 peers took twice the CPU, and searches and publishes missed their targets.
Two changes were suspect. We ran `bench/many_peers.py --peers 1920 --images-each 2` on a quiet 32-core machine, once with
`2569852` and once with the same commit and balancing compiled out:

| the ordinary load, before and after the burst | `2569852` | without balancing |
| --- | --- | --- |
| search p99, ms | 19, 61 | 18, 18 |
| publish p99, s | 2.7, 7.4 | 2.4, 2.4 |
| a peer's second: CPU in ms | 7.0, 11.4 | 6.6, 6.7 |
| datagrams | 70, 128 | 55, 61 |

So it was the balancer, and not the shorter gathering of writes. Counting requests by method among 480 peers showed three faults:

- **Moves made neighbours.** Four holders are equally busy, so each gave a different range to a different peer. Heartbeats
  went from 3 a second to 5.4 after a preload and 7 after a burst, and never fell again. An *empty* network decided 85
  epochs in its first 13 s.
- **The mean was stale.** A peer compared its own fresh load with samples up to 30 s old, so when everyone got busier,
  everyone was overloaded.
- **Looking cost more than moving.** Requests for offers, 2 to 5 a second, nearly all found nothing worth doing.

## Options

| option | verdict |
| --- | --- |
| no balancing | Cheap, but the busiest peer kept 3 to 4 times the postings. |
| single moves that prefer existing neighbours | Not built. Four steps take a range from one team to another, and change the number of neighbours by +3, +1, -1 and -3. No greedy rule gets over that hump. |
| a repaired range follows its newest holder | Not built: every death would copy four times its data. |
| **the first holder hands a range to a whole team, in one proposal** | Kept. It needs no new protocol: all four retire, and four fill. |

A team is not stored anywhere. A peer's mates are those that hold most of their ranges together with it, which it can tell
from the count of ranges that heartbeats already carry. So there is nothing to agree on, and nothing to repair.

Repair still scatters a dead peer's ranges, for speed. A spare then takes them over. Without a spare the team dissolves
after a minute, and leaves three spares for the next three deaths. By our count both ways copy 8 shares for every 4 deaths
and joins, as single moves did.

The price is that a lone newcomer holds nothing until it is needed. Small networks therefore keep single moves: below 96
peers the neighbours are few anyway, and every peer's processor counts.

## Results

480 real peers on 8 cores of a busy machine, with their share of the full load and 4 images each. One run each:

| a peer's second | `2569852` | with [patient writes](wide-writes.md) | and teams |
| --- | --- | --- | --- |
| idle, just founded: datagrams | 20 | 22 | 8 |
| under load: CPU in ms | 4.1 | 3.1 | 2.5 to 2.9 |
| datagrams | 50 | 41 | 32 to 40 |
| wake-ups | 65 | 46 | 36 to 44 |

With 10 images each and no seed vocabulary, the busiest peer over the mean in successive spells of searching:

| seconds | 0 to 15 | to 35 | to 55 | to 75 | to 105 |
| --- | --- | --- | --- | --- | --- |
| lookups | 6.1 | 2.7 | 2.2 | 2.2 | 1.7 |
| postings | 1.8 | 1.8 | 1.5 | 1.5 | 1.5 |
| CPU | 2.1 | 2.2 | 2.4 | 2.3 | 1.8 |

At the end 467 of the 480 peers still had just three neighbours. So balance takes over a minute, and is not there from the
start. Two fifths of the load's lookups go to eight clusters, which no founding can foresee. With 2 images each it is not
reached at all: a word is not split below 4,000 postings, nor for traffic below 1,000, and the mean peer has only 2,400.

## What went wrong

- We first gave a hot range its extra holders at once. One range went from 4 holders to 16 and back in 30 s, because its word
  had split meanwhile, and a third of all peers gained neighbours. Splitting spreads reads without making any, so holders
  now wait 25 s for it. Hot words are sampled from the moment that they are hot, which halves the time until they split.
- That sampling let a burst that was over split a word. The wait for a sample had been the only guard, and a test caught it.
- Extra holders made things *less* even. A reader batches by peer, so a peer with a hot range won every tie, and drew all its
  team's reads. Among teams a hot range's holder is now drawn at random.
- Judging a team by the one peer that had answered picked teams whose other members then refused. Teams took 400 s to form
  again after a machine was lost. Offers now carry all four loads.

## Losing machines

Two of ten real machines losing power saturated the rest for 8 s. With 480 peers on one machine, a survivor sent about 60
requests each for surveys, offers, proposals and announcements in those seconds, for 1,800 epochs in all.

| change | effect, one run each |
| --- | --- |
| a team's repairs share one round of offers | 62 requests for offers became 13, and heartbeats afterwards 6.4 a second instead of 10 |
| rivals and retries hold back three times as long | 66 requests for surveys became 34 |
| fills of ranges with three copies are spread over 12 s | the peak fell from 10.4 to 8.6 ms of CPU a second, and lasts longer |

Deciding all of a team's ranges in one round would save most of the rest. It was not built.

In `network_scale 600` the slowest write after such a loss took 6.4 s, though every epoch was decided within 4.2 s. We blamed
gossip, and let the writer wait at the other holders for the successor. That gave 6.5 s. The real cause was that a parcel
holds several ranges of one team, and the writer spent 2 s finding the same peer silent for each. Remembering it gave 4.5 s.

A real publish has two steps, and after waiting out the first it still gathered for the second, and could meet another dead
peer there. A writer that has just waited out a holder now sends promptly, and asks for a successor as soon as a reply is
overdue. With 96 of 480 real peers killed at once, publish p99 went from 5.3 s to 4.6 and 4.5 s in two runs, and the slowest
took 4.7 and 5.2 s.
