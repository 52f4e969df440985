# A late network does less work

The rules are in [a later entry](door-by-age.md#the-rules-in-070). They replace the thresholds of [the door](door.md).

## The problem, and how we knew

Real peers ran on 32 quiet cores at their share of the full load, before this change. "Prototype" is 96fc6b6 with the new reads.

| peers | build | searches complete, two spells of 30 s | publishes acknowledged |
| --- | --- | --- | --- |
| 3,000 | 96fc6b6 | 100%, then 81% | 100%, then 0% |
| 3,000 | prototype | 100% | 100% |
| 4,800 | prototype | 88%, then 0% | 46%, then not recorded |

A starved peer sent half as many datagrams again. [The first trial of 60,000 peers](sixty-thousand-peers.md) ended much the same way.

## The cause, by kind of message

`mosaic-stress publish_flood --peers 360 --timeline` counts each second's datagrams by method. This run is of the first version of the pressure, which still collapsed.

| second | shares to hubs | writes to first holders | forwards | publishes of that second that succeeded |
| --- | --- | --- | --- | --- |
| at capacity | 4,900 | 6,800 | 20,000 | 132 of 132 |
| the flood's first | 5,400 | 11,400 | 24,300 | 9 of 1,139 |
| its fifth | 3,100 | 18,100 | 14,600 | 4 |
| its eighth | 1,900 | 14,600 | 6,900 | 10 |

Writes nearly tripled while the forwards, which are the useful work, fell to a third. A hub that was 2 s late was gone round, and the publish then wrote to every first holder itself.
That made all hubs later still. What missed its deadline came back 20 s later to be finished. The old door saw none of it in time, since it waited for queues of 15 ms, and publishes are already failing at 5.

## What we chose

| choice | why |
| --- | --- |
| One pressure, with a lasting part, in place of a threshold for each kind of work | A share that only follows the queue needs a long queue to shed much |
| The bearable queue falls from 25 ms to 1.5 ms as the network grows | A search among thousands waits for the worst of a hundred queues. A few peers on a laptop meet 25 ms by chance |
| Under pressure a hub that has been heard is waited for until the deadline | Going round it is worst just when all are late. A silent one gets 4 s |
| Unfinished publishes go through hubs, and background messages take turns | They pass no door, and an overload makes many |
| A peer of a large network begins one publish, and more as they end or no pressure comes | Their work shows a second or two later |
| Peers learn the pace of lookups that fits | It holds the queue short at any offered load |
| The retry account no longer feeds the congestion. The share of calls that lose a datagram does | An empty account made [a longer path](bugs/longer-paths-still-refuse-publishes.md) look like a full queue |
| Under congestion, readers count holders with similar queues as equal | They moved as a herd on stale reports |

## What each part gains alone

One seed each. The peak is measured through the door and lay between 111 and 135 a second, so the counts are the fairer figure.

| `publish_flood`, 360 peers | publishes a second | share of the peak |
| --- | --- | --- |
| late hubs get up to four times their usual time (a flood of 12 s, the rest of 20) | 2 | 1.5% |
| living hubs are not gone round | 71 | 53% |
| and the window opens by one for each end instead of five, and fewer wait at the door | 100 | 90% |
| opening by one, from a first window of one | 91 | 67% |
| the same, with half the controller's gains | 121 | 106% |

We chose the third, and after unrelated changes the same seed kept 39%. So only the first step is beyond the noise. Later runs had more seeds:

| added in turn | publishes a second, seeds 1 and up | share of the peak |
| --- | --- | --- |
| a first window of one | 119, 111 | 90, 93% |
| a lone second publish waits only 0.7 s, not 2, since at the usual load one in 25 meets another | 60, 112, 106 | 40, 94, 88% |
| a silent hub gets 4 s under pressure: **chosen** | 78, 117, 116, 128 | 52, 98, 96, 108% |

Half the gains gave 62 and 105, so that was luck too. Seed 1 has the highest measured peak, up to 149, and so the hardest flood.

Among 12 peers with reads alone, at three times capacity:

| change | share of capacity |
| --- | --- |
| none | 83% |
| hedges ten times later | 86% |
| twice as many searches may run | 86%, but among 6 peers the flood's start then made queues of 500 ms, and reads had to be confirmed |
| reports of queues are kept longer | 81% |
| holders within the congestion of the quickest count as equal: **chosen** | 88% |

Among 120 peers on full lines, four searches at each peer were several seconds of work. With one, the worst of three seeds rose from 29 requests a second to 50.
There lateness still makes work: in the flood's second second, confirmations were 41,500 datagrams beside 26,500 of lookups. We did not trace that.

## On real peers

`bench/overload.py --peers 4800 1,1,20 1,1,20` gave 4,800 peers their share of the load on 28 quiet cores and one disk. One run each, with a bearable queue of 3 ms.

| | 073ab643 | with the pressure |
| --- | --- | --- |
| searches complete, two spells | 66%, then 0.6% | 70%, then 74% |
| their p99 in the second | 2,008 ms | 1,451 ms |
| publishes acknowledged | 5%, then none | 6%, then none |
| suspensions of holders | 2,987 | none |

So searches no longer collapse, but **the targets are missed**. An eighth of the searches were partial and not `busy`, the p99 should be 150 ms, and publishes stop.
The congestion was only about 2 ms at the end of each spell, in both builds. So something that the door does not see delays them. We suspect the shared disk, and did not trace it.
With the generator on the peers' cores, 99% of searches were complete, but it sent them up to 14 s late, so that run shows nothing.

Among 3,000 peers, 20 times their share left 603 searches a second at a p50 of 1 s, where three times had left 726 at 78 ms. No publish succeeded in the 12 s afterwards. The host starved that run.
A flood of 5,000 publishes a second was never measured, since the generator ran out of files.

The rehearsal of the trial, with 3,000 peers under faults, ran with both thresholds. Other changes came in between.

| bearable queue | searches complete | publishes acknowledged | shares that hubs left unsaved | cores busy |
| --- | --- | --- | --- | --- |
| 0.4 ms | 98.5% | 92%, the rest mostly refused | 16% | 64% |
| 3 ms | 99.7% | 74%, the rest mostly too late | 51% | 75% |

We read that as hubs being gone round at queues below 3 ms. So there are now three thresholds: hubs are waited for and background work yields from 0.4 ms, publishes are shed from 1.5, and searches from 6.
They were chosen from these two runs, and not by a third.

## Wrong guesses

| we tried | what happened |
| --- | --- |
| A bearable queue of 0.4 ms from 1,000 peers | 1,440 real peers in a flood served 726 searches a second at a p99 of 30 ms, where the old door served 2,377 at 733 ms. And 3,000 peers under faults refused 8% of publishes while only 64% busy. One search wakes a hundred peers at once, so shared cores make such queues when half idle |
| Stretching the wait for every hub | It was too short for a flood, and made a publish wait out a dead hub for 8 s |
| Testing hubs among 120 simulated peers, to save time | It kept 4 to 7%. A network of that size bears 25 ms, and has no hubs of its own accord |
| Dropping the check of a frame's priority, by mistake | Any member could write out of bounds. The fuzzer found it within the hour |
| A tighter limit on running searches only in a surge | Within the noise of four seeds |

## One client that floods a peer

A client with 256 searches at once left the peer's other users 23%. We weighed three designs on paper, and built the last.

| design | verdict |
| --- | --- |
| A fixed limit for each client | It slows a bulk client that has the peer to itself |
| A limit only while others are seen | An occasional user's first request meets the whole flood, and it may have no second |
| Judge each request by the load that would be left if nobody asked more than its client | One number scales every limit and the pressure. It is 1 for a lone client or equal ones, so they see no change |

`tests/system/test_request_bounds.py` floods one of four real peers, while a user on another address sends 90 searches and 10 publishes. One run each, on a busy machine:

| flood | the other user is served: 96fc6b6 | now | the flood is served: 96fc6b6 | now |
| --- | --- | --- | --- | --- |
| 6,000 searches a second | 61% | 100% | 4% | 8% |
| 1,500 publishes a second | 92% | 100% | 21% | 17% |

Programs on one address are one client. A flood can still take all of a peer's 4,096 connections.
