# Choosing holders and hedging

## The problem

A search waits for the slowest of about a hundred lookups. The starting design's model gave a p99 of 1.2 s without hedging
(1% slow peers, 0.1% loss), 85 ms with one hedge, and 18 ms through all four holders. On real peers each further message
also costs a wake-up of 20 to 40 µs, more than the lookups that it carries.

## Options

`read_tail` in the simulator: 128 reads a search, round trips of 0.5 to 1.5 ms, no CPU time. Each variant changes one thing
(`experiments/routing_variants.sh`). Waits are p99 in ms. "Slow" is 1% of the peers, and at least one, delayed by 200 ms.

| 16 peers | messages a search | calm | 1% loss | slow | dead |
| --- | --- | --- | --- | --- | --- |
| **as built** | **3.9** | 1.5 | 4.6 | 4.3 | 4.2 |
| no hedges, only a resend after 200 ms | 3.9 | 1.5 | 203 | 201 | 202 |
| hedges, but no memory of late peers | 3.9 | 1.5 | 4.6 | 146 | 4.6 |
| a random holder for each range | 11.6 | 1.5 | 4.9 | 4.5 | 4.3 |

| 1,000 peers | messages a search | calm | 1% loss | slow | dead |
| --- | --- | --- | --- | --- | --- |
| **as built** | **85** | 1.5 | 8.7 | 5.5 | 5.5 |
| no hedges | 85 | 1.5 | 405 | 201 | 204 |
| no memory of late peers | 85 | 1.5 | 8.9 | 5.6 | 5.6 |
| a random holder for each range | 113 | 1.5 | 8.9 | 5.6 | 5.6 |

Hedges added 1 to 3% to the messages. With regions 150 ms apart, p99 was 1.5 ms over three regions (each has a holder),
155 ms with 1% dead as well, and 151 ms over five. Five regions with 0.1% loss gave 350 ms at 1,000 peers, where each asker
is still on its first guess of the distance.

## Decisions

- **Greedy cover with a random weight.** Among the quickest holders of an undecided range, take the one that can answer the
  most undecided reads, scaled by a random factor from 1 to 2. Without the factor, ties on a hot range would always go to its first holder.
- **Learn by region, remember exceptions by peer.** At full size a peer runs one search in 12 s and seldom meets a holder
  twice, so a round-trip time for each peer would never warm up.
- **Hedge at the 97th percentile of the replies that came**, and never before 1.1 medians plus 1 ms (2 ms in the tables above; see [the tail](search-tail.md)). The first plan was to
  steer the delay until 5% of messages are hedged. On paper that fails under loss: a message of 7 datagrams is lost 7% of the time
  at 1% loss, so the delay would climb without end. Calls now outlive their search, so late replies are still measured, and lost ones never are.
- **Wide searches no longer use that percentile.** See [volleys](volleys.md).
- **Memory of late peers** looked like a way to save messages. It turned out to guard the tail: in a small network one
  slow peer supplies more than 3% of the replies and drags the percentile up to its own delay (146 ms above).

## What went wrong

Late peers were first kept in 512 slots chosen by id. A test with three dead holders spent 139 hedge messages where it allowed 85.
We blamed the slow growth of the avoidance time and made it fourfold, which gave 121. The cause was a healthy peer that shared
a slot with a dead one, and wiped its record with every answer. It is now a bounded map.

## Where the rest of the tail is

On 16 real peers with 20,000 images, 500 searches and 200 publishes a second, we timed every turn of the event loop in CPU
time. In 240 peer-seconds 100 turns took 2 to 4 ms, 3 took about 4 ms and none more, many of them growing a list's tail in memory.
Sampled kernel stacks showed the thread blocked in 0.1% of samples, and never on the disk. So no single stall explains the tail.
With 1,000 real peers, 59% of the CPU of a search is in the kernel, mostly waking processes, and no function of ours passes 1.2%.
