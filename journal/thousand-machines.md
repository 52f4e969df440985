# A thousand machines, and no load

## The problem

We wanted 60,000 peers at the full load for ten minutes, on rented machines with a fixed allowance of core-hours. **We founded the
network and ran out before the first request.** This page has what we learned, and how the allowance was lost.
A [second attempt](sixty-thousand-peers.md) had fewer machines.

## The step before

On 100 machines, everything that had failed [earlier](overload-collapse.md) was better:

| | before the [gossip budget](gossip-budget.md) and [flow control](slow-or-dead.md) | after |
| --- | --- | --- |
| after 11 machines were cut off for 20 s | partial answers for 45 s more, and some `busy` after 90 s | all complete from 2 s on |
| three regions: publish p99 | 6.1 s | 2.2 s |
| busiest peer over the mean in lookups | 4.1 | 1.9 and 2.03 |
| search p99 | 61, 95 and 124 ms | 114 and 18 ms |

We claim nothing for the last row. The two later runs were a day apart, and the same datagrams cost twice the CPU in the first.
The hosts decided, and some of the other rows' gain may be theirs too. The partition still moved much that it need not have: up to
870 epochs a second half a minute after the heal, as the peers that came back were given ranges again.

## Choosing the shape

We had 551 core-hours. A machine is paid for from the moment it is asked for, and so are all the others while it starts.

| option | our estimate | |
| --- | --- | --- |
| 1,000 machines of one core | ten minutes of load, on saturated machines | no: 600 peers had had a p99 of 308 ms that way |
| 750 to 800 of two cores | ten minutes at their share of the load | no: not the size that we build for |
| **1,000 of two cores, added in groups** | 320 core-hours to start, and four minutes of load | chosen |

Peers started as their machines came, so that the directory would be built while we waited anyway.

## What went wrong

We had measured starts up to 550 machines, at about 0.65 s for each one added, and assumed that this did not depend on how many ran already.

| machines | seconds to add them | for each | core-hours, with fees and copying |
| --- | --- | --- | --- |
| 100 to 290 | about 135 | 0.7 | 38 |
| to 480 | about 150 | 0.8 | 60 |
| to 760 | about 295 | 1.1 | 157 |
| to 1,000 | about 365 | 1.5 | 242 |

Starting took 497 core-hours. Each machine sent each other a datagram every 12 s to keep its tunnels open, and that may have slowed it.
At 480 machines we could still have afforded ten minutes of load on 28,800 peers, and our estimate for 1,000 had already shrunk to under three.
We went on, and ordered the last two groups without looking in between. **That was the wrong choice.**

A next attempt needs about 950 core-hours for this shape. With less, stop near 500 machines, which start for about 110.

## What it showed all the same

The founding came about 22 s after the last 14,400 peers started. 58,589 peers were ready 22 s later, and 59,854 after 32 s, when the run ended.
They had at most 20 MiB of private memory, apart from the founder. Six such machines had given a search p99 of 11 ms (`14032ef`), and twelve slower ones 56 (`a144639`).

- **The directory scales.** 16,800 peers joined 28,800, and all knew all within about 20 s. Waiting peers sent one datagram a second.
- **The founding scales**, on machines that were 70 to 100% busy with it. No epoch was decided, so no live peer was taken for dead.
- **The founder broke its memory limit**, with 129 MiB. It built all 131,072 configurations at once. It now keeps the 15,000 teams, and builds a
  member's configurations as it sends them. Dealing now peaks at 28 MiB, where it took 92 (`network_scale deal 60000` at `0c9f0fe`).
- **Some pairs of machines could not reach each other.** Fourteen machines had missing links, and one was out of reach of about a third.
  We then found in the simulator that a single such pair stops writes for good, so the load would probably have failed. See [detours](detours.md).
- Four machines were saturated at a sixth to two fifths of the usual rate of datagrams. Every publish would wait for such a machine, and
  nothing yet moves first holders off one.
