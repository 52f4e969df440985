# Regions that peers learn

## The problem

Volunteers give no labels, or name their towns. Among 120 real peers in three places 150 ms apart, only 37 to 49% of the ranges then had a copy in each, so nearly every search asked a far holder.
With the juries alone its p99 was 305 ms, and in 0.6.0 it was 610. Labels were also dangerous: one newcomer with `--region attic` held 99% of the index within 20 s.

A prototype let each peer take the lowest label within 70 ms, before it had a seat. That gave 158 ms. But a lone distant peer became a region, a peer could never correct itself, and only a founding was tried.

## The design

**Two fields.** A label says who may fail together, and an area says who is near. With one field, ten data centres of a tenth each would count as towns, merge, and lose their protection.
Configurations do not follow changes of area: a planner looks its members up. So a change costs one fact, and no epoch.

**One bound.** A copy of every range is a quarter of all copies, which is twice the share of an eighth of the peers. So an area counts from there on, and labels are worth the sum of `min(1, 8 × share)` copies.
A group becomes large only at a seventh, or one peer's coming and going would move every range.

**Near is easy to prove, and far is not.** One prompt answer settles it. A starved machine's round trips are long but uneven, so far takes four that agree.

**The founder assigns the first areas,** and after that each peer looks after its own. See [the manual](../docs/regions.md).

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
- **Peers without a label are a region.** Four volunteers with labels would then have most votes of every range.

## Figures

Among 120 real peers without labels, `bench/regions.py --unlabelled` had a p50 of 152.5 ms and a p99 of 155.9, in one run on four cores.
