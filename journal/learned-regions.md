# Regions that peers learn

## The problem

Volunteers give no labels, or name their towns. Among 120 real peers in three places 150 ms apart, only 37 to 49% of the ranges then had a copy in each, so nearly every search asked a far holder.
With the juries alone its p99 was 305 ms, and in 0.6.0 it was 610. Labels were also dangerous: one newcomer with `--region attic` held 99% of the index within 20 s.

A prototype let each peer take the lowest label within 70 ms, before it had a seat. That gave 158 ms. But a lone distant peer became a region, a peer could never correct itself, and only a founding was tried.

## The design

**Two fields.** A label says who may fail together, and an area says who is near. With one field, ten data centres of a tenth each would count as towns, merge, and lose their protection.
Configurations do not follow changes of area: a planner looks its members up. So a change costs one fact, and no epoch.

**One bound.** A copy of every range is a quarter of all copies, which is twice the share of an eighth of the peers. So an area counts from there on, and labels are worth the sum of `min(1, 8 × share)` copies.
Ranges seek a group out only from a seventh on, and keep their copy there down to an eighth, or one peer's coming and going would move them all.

**Near is easy to prove, and far is not.** One prompt answer settles it. A starved machine's round trips are long but uneven, so far takes four that agree.

**The founder assigns the first areas,** and after that each peer looks after its own. See [the last section](#the-rules-in-070).

## What we tried for the founding

All peers begin in one area, so that one site needs no news at all. These are simulated, with three equal places, and one run each.

| option | 120 peers are founded after | 1,500 peers |
| --- | --- | --- |
| each leaves a mixed area by itself, and a random wait decides who begins a new one | 25 to 33 s, twice of three with one place still split | not run |
| the same, but a new area is named after the first near peer on the ring | 24 to 27 s | 126 areas at first, and still 8 after 21 s |
| **the founder groups 64 peers, and tells each peer to join the nearest group** | **9.5 s** | **24 s, with three areas at once** |

We had expected the second to agree on names at once. It does where directories are complete: 80 peers of two new places that join 40 together make exactly two areas, in about 12 s. So it stays, for that case.
In a founding they are still filling, so we suppose that each peer saw another first peer. Peers also went back to the mixed area, when those of their sample that had not left were near.

Ruled out by argument: fixed landmarks, which 60,000 peers would bury, and learning before the first announcement, which needs a contact to arbitrate. A database of addresses is 54 MB, and VPNs mislead it.

## Wrong guesses

- **Round trips that agree within an eighth are steady.** With up to 300 ms of jitter at a third of the hosts, an eighth of 400 ms was wide enough for a founder to find a second group. The peers that were then not prompt in four tries each began an area.
  Now they must agree within 15 ms, and a peer that finds no prompt landmark takes the quickest, unless that one is steadily far.
- **Any area will do for a team's fourth holder.** The last teams of a founding then lacked one, and 39 epochs followed among 120 peers. It now comes from the area with the most peers left, and none follows.
- **Each peer may remember which areas were large.** In seed 7038 of `mosaic-simulate --uneven`, two of 14 peers formed an area, and two more peers joined. The newcomers never found it large, while the others still did.
  One moved ranges away for balance and the next brought them back, at five epochs a second for ever. The slack now lies between seeking and keeping, and rests on no memory.
- **Peers without a label are a region.** Four volunteers with labels would then have most votes of every range.

## Figures

These had 120 real peers on four cores of a busy computer, with every answer checked. The earlier figures were taken on another day, and the juries have their part in the gain.

| | 0.6.0 | now |
| --- | --- | --- |
| `bench/regions.py --unlabelled`: p50, p99, ms | 481, 610 | 152.5 thrice; 155.9, 157.6 and 157.6 |
| five continents without labels: p50, ms | 550 to 660 | 126 and 127, with a p99 of 470 and 597 |
| the same, with a town for each label | 550 to 660 | 126, with a p99 of 536 |
| one newcomer with a label, after 20 s | 30 times the mean | a spare |

The last three rows had a network namespace with a delaying wire. A peer of the smallest large continent stored 1.67 times the mean. The p99 of publishes there was 5.2 s in the first run, and 4.7 in the second.

## Why a large network's last lookup goes far

Among 6,000 labelled peers the median search waited for a lookup in another region, though among 120 none did. We suspected teams without a holder in some region.
**That was wrong:** the deal of 0.6.0 left no such team among 120, 1,440, 6,000 or 60,160 peers.

Four copies in three areas leave two areas with one holder each. If that one is slow or dead, its lookups go far. A search among 120 peers meets about 20 such holders, and one among 1,500 about 70, of many more.
`read_tail PEERS 1000 regions` shows it, in the simulator and without hearings:

| p50 and p99 of 128 lookups, ms | 120 peers | 1,500 peers |
| --- | --- | --- |
| three areas, calm | 1.4, 1.5 | 1.4, 1.5 |
| one peer in a hundred is slow | 1.4, 201 | **153**, 157 |
| one in a hundred is dead | 1.4, 153 | **153**, 153 |
| two areas, so two holders in each, and one in a hundred slow | 1.4, 3.8 | 1.5, 6.5 |

In the run of 6,000 the hosts starved an eighth of the machines, which would do. We did not trace that run itself.
Placement replaces an area's only holder from that area, which `Areas.TeamsReplaceTheirOnlyHolderInAnAreaFromThatArea` holds it to. It does nothing while that holder is only slow or suspended.
Six copies would end the wait, for half as much again in storage and writes. Moving the fourth copy to the area of a lastingly slow holder would be cheaper. Neither is built.

## The rules in 0.7.0

### What a range keeps

| network | copies | votes |
| --- | --- | --- |
| two or more large areas | one in each, up to four. The rest go to the least loaded peers | |
| three or more large areas | the same | at most three of seven in any area |
| labels or providers | in as many regions as can bear that: a large one bears a copy of every range, and small ones bear one between them once they are large together | with three regions or more, and copies in two, at most three in any |
| a lone distant peer, or a lone label | its share, like any other peer's | the same |

So no region or area is given over twice its share of the copies. A provider with half of the peers gets one copy of each range, and some of its peers stay spares. [Machines and peers that stay up](one-balancer.md#machines-and-regions) come first, then regions, then areas.
A peer in a small area reads from the nearest large one.

### How a peer finds its area

A peer is **near** once it has answered within 80 ms, not counting the time at either end. It is **far** only if four of up to eight round trips are longer and agree within 15 ms.
Queues and starved machines make round trips uneven, so they count as neither.

| event | what happens |
| --- | --- |
| founding | The founder groups 64 peers by distance. If they form several groups, every peer joins the nearest before the ranges are dealt. |
| a peer joins, or starts again | It times 5 to 15 peers of its area, which is that of its last run, or else that of its label or of having none. |
| a third of those are far | It joins the largest area that is near, or begins one. First it waits for as long as it had fitted, up to 10 minutes, since a line may be queued for a while. |
| a larger area is near | It joins that. |
| nothing changes | It times them again after 5 minutes, and then less often, down to once in 30 minutes. |
| an overload, or a mass outage | It times nobody, and in an outage no group becomes large. |

A `--client-only` peer finds its area in the same way. The log says `this peer is now in area …` at each change. Ranges follow within about a minute.

`bench/regions.py --unlabelled` measures searches among real peers in three areas. With `--continents` they lie on five continents of uneven size, and `--towns` gives each peer a label of its own.
