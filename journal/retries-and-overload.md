# One account for retries, and one signal of overload

This replaces the door of [overload.md](overload.md) and the budgets of [overload-collapse.md](overload-collapse.md). The rules as they
stand are [below](#retries). Its signal and door have since been [replaced](door.md), and
[partitions](partitions.md) made cheaper.

## The problem, and how we knew

Each incident had added a brake: four budgets for resends, one each for hedges and route searches, a window for each destination, and
two measures of queues, of which one worked only from 96 peers on. All were sized for a busy peer. A peer of a large network is nearly
idle, so none of them bound: the refills alone allowed 30 requests a second, and 2,000 saved hedges were minutes of lookups. A lookup
that met no lease went round all holders for free, and full queues dropped requests in silence, which looks like death.

With whole peers in the simulator (`mosaic-stress`, 120 peers on 12 machines), ten times capacity left 0.4% of the peak goodput, and an
even partition cost 4.7 times the calm's processor work.

## Results

One run each, with seed 1. "Before" is the code of 0.4.0. "After" also has the new [writer](write-retries.md#the-rules-in-070) and the suspension of
slow holders, which were built at the same time, so only the next section separates the causes.

| requests completed a second | peak: before, after | at 3 times: before, after | at 10 times: before, after |
| --- | --- | --- | --- |
| 6 peers | 255, 262 | 240, 240 | 211, 225 |
| 12 peers | 146, 131 | 142, **120** | 83, 101 |
| 120 peers | 131, 122 | 117, 158 | 0, 158 |

The peak is noisy: it ranged from 104 to 200 among variants at 120 peers, because publishes cost far more than searches and the door
decides the mix. So compare the counts, and not their share of the peak. The first 3 s of a sudden tenfold flood are mostly lost. Service
was back within 4 s of the end, but for 12 peers at ten times, where it took 10 s.

| processor work in a partition, over calm | a tenth: before, after | half: before, after |
| --- | --- | --- |
| 6 peers | 0.95, 0.86 | 1.18, 0.29 |
| 12 peers | 1.06, 0.99 | 1.94, **1.39** |
| 120 peers | 1.46, 1.25 | 4.66, **2.36** |

The aim was 1.33. At 120 peers the calls of each second rose from 1,600 to 6,000. A fifth of that rise was lookups and questions for routes,
and the rest was heartbeats, surveys, votes and the gossip of new epochs. Those are first tries, so the account does not see them.

Sixteen real peers shared two cores with their load generator, with 3,000 images and two publishes for five searches. The generator
was starved at the higher rates, so this shows only that the new door is no worse.

| searches offered a second | before: complete, p99 in ms, publishes a second | after |
| --- | --- | --- |
| 100 | 100%, 23, 42 | 100%, 26, 41 |
| 200 | 99.9%, 140, 82 | 100%, 79, 81 |
| 450 | 71%, 1,316, 60 | 83%, 1,302, 15 |
| 1,200 | 29%, 3,604, 44 | 45%, 4,674, 25 |

None was partial. After the flood the old door was open at once. The new one refused searches for 1 s and publishes for 3 s.

## What each part gains alone

Each row takes one part out of the finished scheme, at 120 peers unless it is a pair of peers.

| without | with it | without it |
| --- | --- | --- |
| the door: goodput at ten times | 158 | 0, and no recovery in 35 s |
| the waits that replies report, leaving only the peer's own: the same | 158 | 24 |
| the account: the same | 158 | 77 |
| the account: processor work in an even partition | 2.36 | 6.51 |
| the account: resends in 2,000 calls to a dead peer, beside 2,000 to a live one | under 400 | 18,013 |
| `busy` for a request that would wait too long: goodput at ten times | 158 | 141, which is within the noise |
| the reward for rescues: calls answered when half is lost each way | over 95% | 28% |
| a first hedge to two holders: search p99 over calm with 5% stuttering, four seeds | 0.99 to 1.34 | 1.03 to 1.64 |
| an earlier hedge of a volley's last quarter: the same with one machine's line capped | 1.24 | 1.85 |

## What calm operation pays

- Datagrams of 1,232 bytes instead of 1,400 carry 13% less. Among 6 simulated peers the calm's datagrams rose by 8%, with the new writer.
- In `read_tail 1000 2000`, a calm search is 85.2 messages as before. With 1% loss it is 89.2 against 87.1, for a p99 of 3.8 ms against 7.5.
  Under heavy stalls it is 94.0 against 90.6, and p99 is 29.4 ms against 28.2. These predate the earlier hedge of the last quarter.
- Tables for 65,000 peers take 1 MiB more than those for 53,000, by arithmetic. One flat map would have doubled, for 4 MiB, so there are five.

## Wrong guesses

| we tried | what happened |
| --- | --- |
| a tenth for each success, and nothing else | A line that loses half each way needs three extra sends for each success. Loss differs from overload in that the answers which do come are prompt, so those now earn more. |
| rewarding any answer to a resend | A path that drops full datagrams answers every short probe. 200 calls of five fragments cost 18,800 datagrams. Only progress counts now, and a receipt without progress draws one fragment. |
| one purse, of which long shots may spend only the top | After any incident a quiet peer had no long shots for two minutes, and lookups did not notice that a lease was back. They have a purse of their own. |
| earning for the datagrams of requests too | A background write of 33 KB paid 1 and earned 2.9. |
| a queue must stand for three spells | A swamped peer wakes seldom, so its spells are long: it saw 120 ms while requests waited 900. |
| a gentler door, with more weight on its memory | Goodput among 12 peers fell from about 130 to 100 at ten times. The machines were 90% busy either way, and what mattered was how many publishes got in. |
| a lane for publishes that only has a lower target | One publish costs about 400 datagrams, so even 4% of a flood took half the processor. Refusing all for a second after a refused search raised goodput from 113 to 133. |
| readers remember a holder's queue for twice its length | They herded onto the others. Goodput among 12 peers fell from 87% of the processors' limit to 77%. |
| hedging a volley's last quarter to two holders as well | With 5% of the peers lossy, the others sent 1.25 times their calm datagrams, against 1.14 with one. |
| counting all of a round trip's growth over 30 ms | A path that became 200 ms longer refused publishes for many seconds. Up to 250 ms now counts only while the account runs short. |

## What is left

- **Overloaded lines.** With 24 peers on lines of 600 kB/s, ten times capacity leaves 55% of the peak goodput, where the old door left 4 to 7%.
  At half load on those lines the search p99 is worse than with the old budgets: 610 and 810 ms against 380 and 270, for queues of 100
  and 500 ms. We think that the smaller savings are the cause. Lines that were already too thin for the calm load did not recover.
- **Hot ranges.** The middling peer says nothing of a range whose holders are all swamped. In some floods at 120 peers most searches were
  partial for several seconds for that reason, and goodput fell to about half.
- **The door is too lenient on real machines.** On 40 machines of 60 peers at three times the load, it refused only 2% of searches and 4% of
  publishes. 95% of searches were complete, but with a p99 of 1.6 s, and only 86% of publishes were acknowledged. A target of 40 ms
  for searches gave 140 against 130 in the simulator, and has not been tried there.
- A flood of only 8 s among 6 peers keeps 69% of the peak, since its start weighs more.
- Under overload a tenth of the read messages are hedges, where the old door sent none.
- Nothing here has been run at 60,000 peers. A peer of the 120 starts about twice as many requests as one of those.

## The rules in 0.7.0

### Retries

A peer has one **retry account**, which pays for every message that it sends only because an earlier one failed: resends, hedges,
repeated lookups, confirmations and writes, further summonses and rechecks, detours, and questions for routes. First tries are free, and so is following a newer route. When the account is
empty, the extra message waits. A lookup looks again after 20 ms, and up to 320 ms as its search grows older.

The account has two parts. Each earns 0.1 of a message for each datagram of a reply, and half a message a second.

- The first holds up to 96 messages, and pays for those that will probably get through. Its last 32 are kept for hedges and detours, which go by another peer.
- The second holds up to 32, and pays for **long shots**, such as resends to a peer that has ignored eight.

If an extra message gets through while nothing queues, the trouble is loss and not overload. That earns 8 ordinary messages and 1 long shot.
So a lossy line keeps working, while a dead peer or an overload adds only a small share to the traffic.
If the first try was only late, as on a path that has become longer, the resend or hedge is just paid back.
