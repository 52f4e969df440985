# The trial's second step: 12,000 peers on 100 machines

Some or all of the code behind this entry was [left out](left-out-after-0.5.0.md).

## The question

[Step a](trial-step-a.md) held three times of three at 3,000 peers, but on one kernel, one clock and one disk. Do reads confirm more often on separate machines, and does the
heal of a partition hold there, also across three regions 150 ms apart? It did not on [200 machines](two-hundred-machines.md). One computer cannot answer that, since it fails at 4,800 peers.

We take 100 machines of four cores with 120 peers each, which is the shape of the full-size trial at a fifth of its size.

## Missed

Both runs are of `d3379c9e`, with 36,000 preloaded images, 1,000 searches and 400 publishes a second, 3% churn an hour, an MTU of 1,500 and halves of 100 s. Ten machines were cut off for 25 s.
In one region, a further machine was then lost, and another's line capped at 10 Mbit/s. There we began the cut 1 s before the calm half's end, so that column has some of its failures.
Traffic passed through tunnels on the machines' own cores. The step cost 106 core-hours.

| | target | one region: calm | faulty | three regions: calm | faulty |
| --- | --- | --- | --- | --- | --- |
| searches complete | 99.9% | 99.54% | 95.93% | 99.94% | 99.41% |
| their p50 and p99, ms | a p99 of 50, 100 and 250 | 40, 644 | 37, never | 158, 481 | 183, 1,015 |
| the median machine's own p99 | | 123 | never | 294 | 415 |
| searches that were confirmed | 0.1% | 0.08% | 0.93% | 0.11% | 0.99% |
| publishes acknowledged | 99.9% | 99.41% | 96.51% | 100% | 98.33% |
| their p99, s | 3 | 5.8 | never | 4.1 | never |
| a peer's second: CPU in ms, datagrams | | 6.9, 63 | 8.2, 72 | 6.9, 69 | 8.9, 77 |
| busiest over mean: CPU, lookups, postings | 2 | 3.1, 2.9, 2.2 | 3.2, 8.1, 2.3 | 3.0, 2.9, 1.9 | 2.6, 16.3, 2.3 |
| machines busy: median, worst | half | 60%, 91% | 60%, 88% | 49%, 90% | 60%, 91% |
| the largest share that a host took | | 64% | 63% | 64% | 57% |
| copies back after, s | 60 | | 34 | | 57 |

No answer was wrong, and the checks afterwards found every sampled image with its copies. Founding took 23 and 25 s, and no peer had over 29 MiB.

- **Reads confirm more often here**, up to 1% under faults, against 0.02% on one computer.
- **The heal holds.** On 200 machines the copies had not been back 75 s after it.
- **Starved machines probably set the tail.** Hosts took nearly two thirds of some machines' time, and in one region three of the four machines with the worst p99 were the three busiest.
  But the median machine misses too, and the older build had a p99 of 63 ms on hosts that took up to 29%. We did not run it on these, so a regression is not ruled out.
- **In one region, a cut-off tenth makes about 15% of the searches partial while it lasts.** Our guess is chance: of 3,000 teams with seven voters each, about five have four in any tenth of the machines.
  Step a cannot show that, since its tenth is three machines. With regions, at least 98.4% stayed complete in every 10 s.
- **Most failed publishes ran out of time for their postings**, in the cut's first 15 s or so. The door refused few.

We did not go on to 60,000 peers, since too many requests failed and too few processors were spare.

## Mistakes

- We left out the `floor` step to save time, and did not replace the starved machines before founding. So we cannot divide the tail between the hosts and the program.
- Step a held only late, which left one try.
