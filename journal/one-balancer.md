# One balancer for every size

## The problem, and how we knew

There were two balancers, with a switch at 96 peers. In the small one every holder gave away single copies. In the [large one](teams.md) a
first holder handed a range to another team. Each had its own thresholds, patience and rests, and both had faults:

- On 16 peers `make bench` sent 116 to 127 datagrams a search, and up to twice as many as in other runs. Counting epochs by phase showed why.
  The small balancer moved about 40 copies during the preload, while a word's handover made the loads look uneven, and was still moving them half a minute later.
- After two of 40 machines were lost, the busiest peer had 2.4 times the mean lookups.
- A hot word overloaded its team for 15 s or more before it split.

## The design

A move is a range and its next four holders. The candidates are the present holders with one replaced, and each nearby peer with the three that
it shares most ranges with. Spares count as sharing everything with each other, so they form a team by the same rule. A move's worth has three terms:

| term | value |
| --- | --- |
| evenness | the fall in the sum of the fourth powers of the peers' shares, as before |
| cohesion | 8 times the rise in the share of their other ranges that the holders have in common, times the scale |
| cost | for each copy, 0.1 and twice the range's share of a peer's bytes |

The scale is (peers / 96)⁴, up to 1. It is 0.01 at 32 peers and 0.2 at 64. Mending a team, dissolving one, forming one and feeding a lone newcomer
all follow from those terms, and none has code of its own. An offer lists how many ranges the peer shares with each other one, so nobody
works out who its team is. We had [once found](teams.md#options) that no greedy rule of single moves keeps teams. It does once whole teams are among the candidates.

The two balancers with their measuring had 1,151 lines, and this one has about 780. We had aimed at 450. Who leads a team's ranges still depends on the size at the founding.

## Results

Sixteen real peers on three cores of a busy machine, with the workload of `make bench`, three runs of the old and four of the new:

| | two balancers | one |
| --- | --- | --- |
| epochs during the preload, and in the next 28 s | 105 to 133, and 39 to 69 | 0, and 0 |
| copied in those 28 s, MB | 46 to 82 | 0 |
| datagrams a search | 41, 47, 72 | 29, 29, 30, 30 |
| busiest peer's postings over the mean, at the end | 1.11 to 1.14 | 1.07 to 1.14 |

So all that copying had bought nothing. The new one waits while its bytes change sharply, which only the large one had done.

`experiments/simulated_balance.cpp` runs 2,400 whole peers with the load generator's traffic, one run each. The second also has [hubs](hubs.md),
which do not change who is asked or what is stored. The figures are the busiest peer over the mean.

| lookups in each 20 s | 1st | 2nd | 3rd | 4th | 5th | 6th | splits | epochs |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| before | 6.25 | 2.38 | 2.21 | 2.01 | 2.04 | 2.14 | 96 | 322 |
| after | 4.62 | 1.87 | 1.89 | 1.86 | 1.92 | 1.86 | 154 | 1,198 |
| before, once other clusters are hot | 5.78 | 2.61 | 2.00 | 2.26 | | | 89 | 383 |
| after | 3.56 | 1.94 | 1.90 | 1.90 | | | 93 | 528 |

Postings were 1.65 to 1.76 before, and 1.67 to 1.96 after. **The first 20 s still miss**, since a word must be hot for 4 s, be copied, and be heard of
by every reader. Datagrams sent and received, our stand-in for CPU, stayed at 2.6 to 3.2 with one spell at 4.3, against 2.7 to 3.5. That overstates
CPU, because it leaves out what every peer spends alike and counts a bulk copy's datagrams in full. But nothing here relieves a first holder of its writes.

## Hot words

A word used to split after 10 s at a team above 1.75, and each check that found the team coping doubled the wait. So a word that had been warm
for a while was slow to split when it became hot. Now the share that holders bear falls with time, as 1.6 + 2 s / t, and only a try doubles the wait.
With 600 simulated peers, one run each:

| holders bear | lookups in the first 20 s, and in the next three | splits in those 80 s | datagrams for a peer's second, both ways |
| --- | --- | --- | --- |
| 1.75 after 10 s | 2.46; 1.77, 1.80, 1.79 | 13 | 91 |
| 1.4 + 3 s / t | 1.73; 1.73, 1.82, 1.64 | 56 | 104 |
| **1.6 + 2 s / t** | 1.74; 1.81, 1.80, 1.76 | 20 | 94 |

At 1.4 the successors of one split tip other teams over, and the further words cost every search. Chance alone puts many teams there.

On 12,000 real peers the former rule then showed 9.7 times the mean in the 70 s after a change: the more teams there are, the hotter a hot word is
beside them. So beyond a share of 3 the waits now shrink in proportion, and a word splits up to 64 ways, to leave each successor 0.4. The table for 2,400
peers is from before that change. One run of 1,200 simulated peers after it, and after searches had begun to pack their lookups by team, gave
2.36, 2.09, 1.87, 2.01, 1.82 and 1.97 in lookups, with 168 splits. Once other clusters were hot it gave 3.14, 2.10, 2.22 and 2.03. That is **at or above the target**, and
we have not separated the two changes. Words are hottest in far larger networks, where the wider split has not been run.

## After a loss, the cause was the reader

We had blamed the choice of replacements. Repairs now weigh the range itself, and add it to the offers that a team's repairs share. But the
busiest peers turned out to hold just one range more than their mates. A reader favours the holder that can answer most of its reads, so such a peer drew
half of its whole team's. The busiest peer's reads a minute after losing two of 40 machines, among 120 simulated peers:

| | seeds 1 to 4 |
| --- | --- |
| two balancers (seed 1 only) | 2.70 |
| one balancer | 1.85, 1.91, 2.16, 2.25 |
| and readers' luck has a long tail | 1.81, 1.94, 1.85, 1.67 |
| **or luck alone decides among holders with two thirds of the most reads** | 1.84, 1.59, 1.81, 1.73 |

The last keeps small preferences for quick machines effective, and cost no datagrams among 14 peers with overlapping teams.

## What went wrong

- A team that was three times too full gave away single copies whenever the other teams were busy filling, since that relief outweighed any fixed price.
  Cohesion now weighs more the busier the least busy holder is.
- We first let a broken team tidy itself after 15 s for each copy. It shuffled its ranges among single peers, and copied 6.2 MB in place of 4.4 in that minute.
- Suspended peers hold nothing, so they passed for newcomers, and every team above the mean kept looking for moves to them.
- Small networks now share a repair's round of offers too, so it includes the holders. Among five peers their answers ended the round before the one newcomer's.
- Sampling one peer every 10 s, and not 3, saves idle datagrams. A newcomer would then go unnoticed for minutes, so growth by 2% brings a sample of 24.

## The rules in 0.7.0

### Machines and regions

A range's holders are on as many machines as the network has, up to four. That comes before evenness, so a machine with one peer holds every range of a network of four machines.
They are then spread over [regions](learned-regions.md#the-rules-in-070), which are providers unless they have labels, and over learned areas, as far as that gives none over twice its share.

Votes are spread too, so that a range goes on without any one machine or region: none gets four of the seven while another peer could vote, also during a move. They move without data, within seconds.
A range takes its members from the 48 peers that follow it on the ring. Where those lack a machine, a region, room or peers that stay up, it looks as far along the ring as it must.

| to outlast the loss of | run |
| --- | --- |
| any region | three regions, with a seventh of the peers outside each, and at least four that stay up. The health says if one has the majority of a range's votes. |
| any machine | three machines or more, with four peers that stay up outside each |
| a machine that runs all but three peers | those three on a machine each. Ranges then have five voters, and work through two crashes at once instead of three. |

A returning peer whose copy is the only one outside a machine keeps it while it catches up, however old it is. With two machines and no floor, a peer that is short of room erases it first.

If all machines but one are full, publishes are `busy`, while removals and small edits are still saved on two. Make room on one of them, or add a machine.

### When a range moves

A peer's **load** is the bytes that it stores and the reads that it answers, for its `--capacity`. A range moves once a holder has for some seconds been full,
or had 1.3 times the mean peer's bytes or 1.6 times its reads, if the gain outweighs the copying. One that is too heavy to move whole is split.
Nothing moves for balance in a mass outage, or for bytes during a bulk load or a large network's [overload](constant-control.md#a-queue-is-no-death).
A team that finds no move looks again after 10 s, and then less often, down to once in 160 s. A large network moves nothing for an excess of under 1 MiB.

A **hot** range, which alone makes its holders busy, gains up to 28 further holders instead, and loses them when it has cooled.
`bench/balance.py` measures how even a network is, and how many moves and splits that takes.

### Teams

Two peers that share a range are **neighbours**, and cost each other heartbeats, batches of writes and syncs. A **team** is four peers
that share all their ranges, so each has three neighbours instead of about twenty. From 96 peers on, ranges move between whole teams, and a lone newcomer waits as a **spare** that holds nothing.
A smaller network moves single copies, and gives a newcomer ranges within seconds.

| event | what happens |
| --- | --- |
| founding | The first peers are dealt into teams, across machines and regions. |
| a holder is [replaced](fences.md#the-rules-in-070) | Each of its ranges goes to the nearby peer that would then carry least, which is a spare if there is one. |
| a team lacks a peer, and no spare is near | It [waits](sleepers.md) for that peer. Then its ranges go to other teams, and the three become spares. |
| many peers join | Four spares form a team, and draw ranges from teams above the mean. After the founding, or a look that found fewer, a few spares draw no further look for 160 s, unless more peers join. |
| one peer of a team is full, or far busier than the others | It hands over single copies. |

A team's first holder takes every write, and so uses more CPU than the other three. A team carries what its smallest peer can, and a peer with twice the capacity may join several.

### How a new holder fills

It takes pages from all the serving holders at once, and asks for more at a time until they begin to queue. So distance hardly slows it, and searches on the same line hardly wait.
Each source sends at most 32 MiB a second, within its `--max-upload`. A move for balance uses one source, at a quarter of that rate.
A holder that has an old copy receives only what it lacks. `bench/distant_fill.py` measures a fill.
