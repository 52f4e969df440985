# What the slowest searches wait for on separate machines

## The problem

After [one look](one-look.md), search p99 on 40 machines was 73 to 124 ms, and [we had not separated](forty-machines.md) the hot teams'
share of it from the slow hosts'. This entry follows single searches there, and records what we then changed.

## Method

A [throwaway patch](experiments/search_trace.patch) logged each search's steps, and for each message when it left, reached its holder,
was answered and came back. A number in shared memory chose between variants, and changed on all machines together every 1.5 to 4 s.
So the variants met the same hosts in the same minute. There were 40 two-core machines with 60 peers each, at their share of the full load.
These hosts were better than the earlier ones: the unchanged program had a p99 of 46 ms. Times below are taken inside the asking peer,
and the generator's are 2 to 4 ms longer.

## Findings

Milliseconds from the start, as means over 7,873 searches of 135 messages each.

| by the time that | middle fifth | slowest 2% |
| --- | --- | --- |
| the lookups are planned | 1.3 | 4.1 |
| all are sent | 4.1 | 15.4 |
| half are answered | 10.0 | 28.6 |
| seven eighths are | 11.4 | 33.7 |
| all are | 14.4 | 39.6 |
| the answer is ready | 15.2 | 44.0 |
| CPU of the asker in all | 4.7 | 7.5 |
| a reply's wait in the asker's socket | 1.0 | 4.7 |
| a request's time in its holder, with its wait there | 0.3 | 0.3 |

- **The tail is the asker's own machine.** Four machines of 40 asked two thirds of the slowest searches. They were the four whose
  hosts took 9 to 24% of their time, and whose peers waited three times as long for a core as the median machine's.
- **Hot teams are no part of it.** Holders were as quick for the slowest searches as for the others. Our guess had been wrong.
- The quickest round trip was 3.2 ms, and the asker's tunnel passes all 270 datagrams one by one. Bare datagrams in the same pattern
  had a p99 of 19 ms on these machines, when the whole program had 36.
- With no publishes at all the p99 was 32 ms against 38, which bounds what cheaper publishes could give. [Hubs](hubs.md) then gave that much.

## The time slice

Since [an earlier hunt](search-tail.md), a peer asked for time slices of 0.3 ms, so that it went first when it woke. Among 60 peers that works against
the asker: each peer that wakes interrupts it, and it waited 12 ms for the 4 ms that sending takes. About 2,400 searches a variant:

| the peer's thread | p99 | mean of the 95th to 99.7th percentile | the same, with all peers in one session |
| --- | --- | --- | --- |
| slices of 0.3 ms | 43.2 | 35.7 | 37.3 |
| **the default** | 36.8 | 31.0 | 33.2 |
| `SCHED_BATCH`, 3 ms | 37.4 | 31.8 | 38.7 |
| `SCHED_BATCH`, 10 ms | 36.2 | 30.7 | 35.1 |
| `SCHED_BATCH`, but 0.3 ms while it searches | 34.6 | 30.0 | 35.9 |
| `SCHED_BATCH`, but 8 ms while it searches | 39.5 | 33.8 | 35.1 |
| 8 ms | 35.6 | 31.1 | 37.1 |
| 10 ms, and 5 while it searches | 36.1 | 30.4 | 35.8 |

Everything beat the short slices, and nothing clearly beat the default, so **we deleted the request**. The sixth that `SCHED_BATCH` had seemed to gain was
only the absence of short slices. Sixteen peers on six cores may lose the fifth that they once gained in two runs of three.

We had also suspected the scheduler's group that each peer gets with its own session. Without the groups the tail was longer, so they stay.

## Machines that straggle

The four slow machines' replies were among the last eighth of their volleys 33 to 43% of the time, and the others' 7 to 17%. An asker
meets a given peer once in minutes, so its penalties for single peers had always expired. It meets a machine of 60 peers in every search.
So it now keeps each machine's share of stragglers, which scales the random number that picks among a range's holders.

| variant, against none in the same minutes | p99 | hedges a search | busiest peer's lookups over the mean |
| --- | --- | --- | --- |
| eight slow machines named by hand, and never asked | 36.0 to 31.6 | 2.1 to 1.8 | |
| scaled by 1 less half the share | 29.6 to 29.9 | 2.7 to 2.2 | |
| scaled by 1 less the share, down to two thirds | 29.6 to 28.2 | 2.7 to 2.0 | 1.8, 2.2 to 2.4, 2.6 |
| the same, with a busy loop on four machines | 33.7 to 31.5 | 2.7 to 2.2 | |
| the same, with two machines 10 to 30 ms late, counted at the others | 46.2 to 38.9 | 15.9 to 4.7 | |

Heeding every difference gains 5%, but piles a team's reads on its quickest members. So **only a share above a quarter counts**, and the scale stops
at three quarters, where a machine still gets one read in fifty and can show that it has recovered. That last form was not timed alone on the
machines. In the simulator it turns reads from a slow tenth of the network, and brings them back. Among 1,000 machines an asker needs some minutes to learn, and where each peer is its
own machine it learns nothing in a large network.

## Not worth it

| idea | why not |
| --- | --- |
| link-time optimization (ThinLTO) | 1.6% less CPU, with a standard error of 0.3, when the two halves of the machines swapped builds. Every build would pay for it |
| a loop of our own around `epoll` | The profile is flat. The scan of codes leads the program's own functions with 2.6%, and all of Asio has about 5% |
| delegates that each ask seven teams for the asker | Not built. It would cut the asker's datagrams to a fifth, but add a hop and 18 more peers that may be slow |
| telling everyone by gossip which machines are slow | Not built. It could at most match the list made by hand, and slowness changes too often for news that reaches 60,000 peers |
