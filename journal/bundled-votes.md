# A team's ranges vote in the same messages

Some or all of the code behind this entry was [left out](left-out-after-0.5.0.md).

## The problem

Among [3,000 peers](trial-step-a.md), surveys, proposals and decisions were the largest part of what faults added. A team has about eleven ranges, which meet the same faults.
Each took four calls to six peers for every epoch, and three of those calls end in a sync.

## Options

| option | result |
| --- | --- |
| One Paxos for a team | Not built. Ranges move between teams one by one, so it would change every proof. |
| Several calls in one datagram, as they are | Not built. A configuration has about 600 bytes, so hardly two fit. |
| **Bundles, with their repeats folded** | Kept. The handlers and the protocol are unchanged: to them a bundle is calls that happen to arrive together. |
| zlib or zstd to fold them | The peer links neither. Nearly all the gain is in long repeats, which take 50 lines to find. |

Bundles alone gained only half, because the ranges were kept out of step on purpose. Each drew its own rest after a failed try, and its own moment to replace a silent member.
Now a peer draws one rest for all its ranges, the moment differs only from team to team, and a finished fill waits up to 100 ms for others.

## Figures

`mosaic-stress ROW --peers 182 --timeline`, with the seeds 1 to 3. That size gives a team as many ranges as among 3,000. Datagrams are counted from the fault on.

| `partition_tenth --machines 20 --seconds 25` | before | bundles | and in step |
| --- | --- | --- | --- |
| surveys, proposals and decisions, in thousands | 60 to 65 | 28 to 31 | 12 to 13 |
| those and offers, in the busiest second | 8.0 to 10.6 | 4.8 to 5.5 | 2.2 to 2.6 |
| epochs | 849 to 946 | 851 to 945 | 844 to 970 |

| `two_machines_lost --machines 40` | before | bundles | and in step |
| --- | --- | --- | --- |
| surveys, proposals and decisions, in thousands | 22 to 24 | 14 to 16 | 7.5 to 11 |
| those and offers, in the busiest second | 3.7 to 4.3 | 2.0 to 2.5 | 1.5 to 2.3 |
| epochs | 386 to 433 | 382 to 430 | 407 to 432 |

A loss gains less, probably because each range then gets another new holder, which proposes its own promotion. We did not count the syncs.

On 3,000 real peers, with halves of 50 s and only the cut, the two builds ran three times each in turn. The first run of each was starved by its host, and acknowledged no publishes.
The builds also differ in other changes of the same hour.

| faulty half, the other two runs | without | with bundles |
| --- | --- | --- |
| datagrams in a peer's second | 66.5, 69.6 | 57.5, 56.4 |
| its CPU, ms | 6.60, 7.01 | 6.54, 6.12 |
| publishes acknowledged | 99.64%, 99.52% | 98.75%, 99.66% |

With bundles none failed at or after the heal. But those of the cut's first seconds remained, so no gain in publishes is shown.

## What the new timing uncovered

Four tests failed, each by a race in code that the bundles do not touch. No test was changed.

| test | cause | rule now |
| --- | --- | --- |
| `LeavingTogether.StopsAtThreePeers` | Three of five peers left. Each range kept another of them as its third voter, and so all three gave up. | Leavers give up in the order of their ids, a second apart. |
| `Gate.WaitsForAStragglerToHandOver…` | By reading: a leaver counts as gone at once, so another peer could open the level in the middle of its handover. | No level opens by itself meanwhile. |
| `Sleeper.ThatKeptRunningDoesToo` | It was taken back a second after the heal, before it had heard of its replacement and begun its probation. The next epoch dropped it again. | It does not offer to return while it holds a range without a lease. |
| `Rejoin.OfAPeerThatDiesAtOnce…` | Only a random probe finds such a peer dead, once in 50 s on average. By arithmetic the test failed on one draw in six. | A peer that owes records is probed about 30 times as often. |

## A wait of minus one millisecond

[The trial](trial-step-a.md#what-a-failed-publish-waited-for) found votes that took a whole lease, and said that the simulator could not show why. It can, since a simulated reading of the clock can be given a cost.
With 1 ms for each, the proposer asked for a wait of 4,294,967,295 ms. A copied record's time limit could wrap in the same way. The other spans on the wire could not, by reading.
