# Telling whether the data is safe

## The problem

With two of six peers left and every request `busy`, `mosaic status` said "ready; 0 repairs" and the web page showed four
copies. A range that has lost its quorum cannot change its configuration, so the worst state looked the calmest. One
full disk, on the other hand, showed repairs that never end, for which the manual prescribed a forced recovery.

Health had to be the network's, also at a peer that holds nothing, to change within 15 s, and to cost an idle peer no datagram.

## Options

Only the last was built. The others fail a requirement on paper.

| design | why not |
| --- | --- |
| Each peer judges by its own ranges | A client or a spare has none, and a holder among 60,000 sees three neighbours. |
| Ask all peers when the status is wanted | The log and the metrics want it all the time, and the peers that matter do not answer. |
| A short list of troubles on each keep-alive of the gossip | It moves one hop in up to 4 s. An entry must outlive that journey, so its end would take about twice as long to show. |
| Each peer declares its condition in its own directory row, and all count copies from the routes | **Chosen.** |

The routes already list the serving holders, and the peer table already says who is gone. What was missing fits in four
spare bits of a peer's fact: slow, full, stalled and leaving. They are state and not events, so reconciliation repairs
them and nothing needs to expire. A suspension already sends one route for each range, and now sends one fact more.

- **Stalled** covers a range that keeps three live holders but has no quorum, which its route does not show. It also
  reaches a client sooner than the gossip's own reports of the dead. It is not sent from 96 peers on, where one
  partition would raise it at thousands of peers.
- **Leaving** tells a network of three from a network of four that has lost one. A leaver is listed as gone while it
  still serves, so without the bit every orderly departure would look like a loss.
- A peer's own `busy` answers are the backstop, for overload and for losses that nobody has reported. The first version
  read the door's counters instead, which miss every request that fails at its deadline.

## Measured

Real peers on loopback, one run each. Times run from the fault until every peer watched, a client included, gave the
state and the names.

| fault | state | seconds |
| --- | --- | --- |
| 4 of 6 killed | unavailable, all four named | 10.9 |
| 1 of 4 killed | degraded | 8.2 |
| 2 of 3 paused | unavailable | 6.9 |
| all 3 paused, at a client | cut off | 8.6 |
| 1 of 6 stopped three quarters of the time, no writes, at one holder | degraded, named slow | 11.4 |
| the same among 100, during publishes | degraded, named slow | 14.2 |
| a fourth peer joins, losing 30% of its datagrams | named slow | 10.9 and **17.8** in two runs |
| 1 of 102 killed, at a spare | degraded; named; healthy again | 3.0; 5.8; 25.9 |
| a whole team of 102 killed, at a spare | unavailable; all four named | 13.6; **37.5** |

The slow cases wait for the holders' verdict, which takes a run of late heartbeats. The last row predates the next section.

Idle, 100 peers sent 7.46 datagrams a second each, before and after.

## A team that dies whole

Holders watch each other, and the dead are reported by the epoch that suspends them. A team that dies whole leaves neither, so only the gossip's
random links found it. We had thought that its witnesses did after 30 s, but three of seven voters decide no epoch, and so reported nothing.

| design | why not |
| --- | --- |
| A parent in the gossip's tree calls a child that falls silent | It is free, but parents share their children's machine, and teams mostly die with their machines. |
| Witnesses call the holders | It doubles a check that the first holder already makes. |
| A witness that misses the first holder's check surveys the range | **Chosen.** The check now comes every 5 s instead of 10. The witness looks after 7 s, and waits 3 s for answers. |

It reports the holders only if every other witness answers or is already listed as gone. Otherwise the small side of a partition would report
live teams, and flood the other side when it heals. So a team that dies together with a witness can still take 30 s or more.
In the simulator, all of 112 peers list each of four teams as gone within 15 s. Of 102 real peers, five teams were killed in turn, and
another peer named all four after 5.9 to 10.7 s.

## What counting costs

One peer with the tables of full size: 60,000 peers, 600 of them gone, and 131,072 routes, with cold caches.

| version | a second while the directory keeps changing | longest pause |
| --- | --- | --- |
| 65,536 routes each second, two hash lookups for each holder | 2.2 ms | 2.6 ms |
| a bit filter before the lookups, 32,768 routes, and no count unless a table has changed | 0.7 ms | 1.4 ms |
| 4,096 routes each second for the log, and a whole count when somebody asks | 0.15 ms, and 4 ms for a request | 1.7 ms unasked |

We had guessed 0.6 ms for the first, which in fact cost as much as everything else that an idle peer does.

## Wrong guesses

- We took "suspended" for "slow". But an idle range suspends nobody, so a peer that was stopped three quarters of the
  time went unnamed for the whole 25 s of a trial. A small network now names a late holder even when idle. A large one
  does not, since its idle machines stall often and all their peers would make news of it.
- The first advice for lost peers was always "start them again, or add peers instead". Without a quorum, new peers cannot help.

## The version

A commit's name is missing from a source archive and says nothing of local edits. So the version ends in a digest of the
sources, which any tree can compute. The price is that finding the commit behind a digest takes a search.

## The rules in 0.7.0

### How a peer knows

Each peer adds to its own entry in the [directory](gossip-budget.md#finding-peers) that it is slow or full, and each counts
live copies from the routes that it knows anyway. So nothing is sent while nothing changes. A peer also goes by its own
answers of the last 12 s, leaving out requests with a shortened `deadline_ms`.

A member of a range that lacks its lease, misses a holder or has not been readmitted after a restart asks the range's other members. If no holder serves, or one
is heard by none of them, it adds to its entry that it is **stalled**. Below 3,000 peers, that makes every peer `unavailable`.

The state changes within 15 s of a fault. A peer that is late only now and then, as on a lossy line, can take somewhat
longer to be named. A network of 96 peers or more has further exceptions:

- A range that has lost its quorum is reported by its remaining members, if over 60% of a sample of the peers answer them. If they do not, as on the small side of a partition, or if no member is left, it can take 30 s or more.
- Among thousands of peers, news takes about 10 s to spread.
- A slow peer is named only once it is suspended, which takes writes for it to hold up.
- A peer that holds nothing, on a machine that is cut off with other peers on it, finds out only when its requests fail.
