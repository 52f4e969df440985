# Two hundred machines, the last step before the full size

## The problem

[Sixty thousand peers collapsed](sixty-thousand-peers.md), and a second try costs most of 1,000 core-hours. So 12,000 peers on 200 machines must first meet
every target but the p99, with the [same script](unattended-trial.md) and the same faults. [Performance](figures-of-96fc6b6.md#12000-peers) has the last run, at `40330c1`.

## Three runs

Each had other hosts, so the p99s cannot be compared. In the faulty half, two machines were lost and two lines were capped.

| | `0c1ed91`, spells of about 70 s | `340ba5c`, 10 s at the whole load | `40330c1`, halves of 300 s |
| --- | --- | --- | --- |
| what was new | | hubs, the door, trials, wide splits | resignations, splits within a second, even stand-ins |
| search p99 in ms: calm, faulty | 84, 115 | 58 | 63, 80 |
| publishes under faults: acknowledged, p99 | 99.69%, 6.5 s | | 99.998%, 2.4 s |
| a peer's second when calm: CPU in ms, datagrams | 6.0, 56 | 5.8, 66 | 5.3, 53 |
| busiest over mean when calm: CPU, lookups, postings | 2.35, 4.7, 1.95 | 2.98, 2.90, 2.12 | 2.18, 1.70, 1.92 |
| lookups under faults | 9.7 | | 1.84 |

The longer halves flatter the last column, since a fault's first seconds and a new hot word weigh less in them. Its own spells of 20 s had 1.9 to 3.7 in lookups.
But the gain in publishes is real: in the first 10 s of the faults their p99 was 4.2 s, and none was refused.

## The busiest peers are gateways

We had blamed first holders, and then the machines' unequal speeds. Both guesses were at most part of it. Over its own machine's mean, the busiest peer still had
1.82 times the CPU when calm, and 2.42 under faults.

So we listed each machine's busiest peer, where it used over 10.5 ms a second or 1.85 times its machine's mean. Under faults that gave 36 healthy machines, and
**at 24 of them it was the gateway**, which is one peer in 60. The worst used 16.6 ms and sent 196 datagrams a second, against means of 6.1 and 61, and it had
an ordinary share of the lookups. When calm, three of four were gateways.

A gateway carries its machine's [gossip](gossip-budget.md), and nothing gives it less of anything else. Faults bring news, so that is when it stands out. News grows with the
network, so expect this to be worse among 60,000. We would next have readers pass over a gateway where its team-mates will do, and keep it from leading ranges. Neither is built.

## Does a peer's cost still grow?

Yes. A search asks about 114 teams among 2,400 peers, 154 among 12,000 and 186 among 60,000, and the datagrams of a peer's second follow that.
By those counts the last step is a fifth, for the two thirds of the datagrams that searches cause. The median machine was 42% busy when calm and 47% under faults,
so 1,000 such machines would be at about the half that we allow. That is an extrapolation.

## The floor is no floor here

Bare datagrams had a p50 of 12 ms, but a p99 of 100, which is above the program's. They wait for every reply, and hosts took up to 29% of some
machines' time. The program hedges round those machines. So only the floor's median says how much is left to gain.

## A partition of a tenth heals badly

In three regions 150 ms apart, 20 machines of one region were cut off for 25 s, from second 70. Each row is 10 s at the other machines.

| from second | searches complete | their p50, p99 in ms | publishes acknowledged | their p99 in s |
| --- | --- | --- | --- | --- |
| 0 to 60, seven rows | 100% | 23, 71 to 156 | 100% | 2.7 to 5.9 |
| 70 | 99.99% | 55, 524 | 99.94% | 8.4 |
| 80 | 100% | 42, 340 | 100% | 5.9 |
| 90, with the heal at 95 | 100% | 55, 371 | 99.53% | 8.4 |
| 100 | 98.78% | 220, 680 | 98.14% | 9.1 |
| 110 | 99.58% | 185, 404 | 99.94% | 4.6 |
| 120 | 100% | 170, 312 | 100% | 3.8 |
| 130 | 100% | 156, 286 | 99.97% | 3.8 |

**The heal cost more than the cut.** The median machine went from 47% busy to 64%, and hosts showed 78% while the last check ran. Machine 0 counted up to 12,206 ranges short of copies, and
the count had not returned to its calm level 75 s after the heal. Six audits of 4,130 were given up after 30 s, five of them at machines that had been cut off. Nothing was wrong or seen to be lost.
The same fault on 39 machines had added 15% to the CPU, with every search complete.

We have not found the cause. A p50 of one round trip between regions means that most searches asked another region at least once. Our guess is stale routes: each of 12,000 ranges
takes several epochs to suspend a holder and take it back, and gossip passes 250 routes a second. That backlog would last minutes, and five times as long among 60,000 peers.
A second suspect is holders that are suspended again while the heal loads their machines, and then [wait out a relapse](promise-check.md#after-the-door-trials-and-resignations).
The heal should be reproduced in the simulator, with a smaller gossip budget, and mended before the full-size run.

## Mistakes

- The run at `340ba5c` was left unattended before its faults were applied, and its main spell's reports were lost with the machines. They stood idle for
  most of half an hour, which cost about 200 core-hours.
- We gave the machines back straight after the partition's trial, without its peers' metrics, which would have tested that guess.
- The profile that guides the build is recorded on 120 peers, which use no hubs. So the hubs' code is compiled for size. We did not measure what that costs.
