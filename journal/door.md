# A door that hears from every datagram

This replaces the signal and the door of [retries-and-overload.md](retries-and-overload.md). The rules are in [a later entry](door-by-age.md#the-rules-in-070).

## The problem, and how we knew

Ten times capacity for 8 s left 68% of the peak goodput among 6 simulated peers. On 40 machines at three times the load, searches waited
560 ms and almost none heard `busy`. There a peer asks one search in 12 s, so it learned of queues from three heartbeats a second, and the
queue of a machine's tunnel counted only beyond 250 ms.

The machines' own figures ruled out a lower threshold. At the ordinary load the slowest machine's searches had a p50 of 80 to 104 ms, and at three times
the load the middling machine's had about 110. Nothing that one machine measures can tell those apart. What differs is how many machines queue.
Later runs also showed that three times the load is about the capacity of a good set of machines, where refusing little is right.

## What we chose

| choice | why |
| --- | --- |
| Every datagram carries its sender's queue, in one byte | A peer that asks nothing still gets requests from all over the network |
| A report includes the queue on the sender's line, if its round trips vary as a queue's do | A path that has become longer is steady, and must refuse nothing |
| Publishes are shed by the others' queues alone, and a lone one gets in after its wait | A queue at one peer may be another program's doing. This restores a promise that the last door had dropped |
| The share follows the congestion directly, which fades over 1 to 2 s | It replaces an integrator for each kind of request, and the callback that drove them |
| One limit on running searches times the queue, with a short wait | It acts within a flood's first moments, and the searches that a stall has held up still all get in |
| Publishes wait when the searches here suddenly double | One publish costs about 25 searches, and those that got in before any queue showed took a third of the next 5 s |
| Detours are paid from the retry account, and none is taken under congestion | A queue on a line looks like a broken path, and each detour sends the write again |

## Results

`mosaic-stress`, as a share of the peak goodput. Other parts of the system changed meanwhile, so only the next table separates causes.

| | before | after |
| --- | --- | --- |
| 6 peers, ten times for 8 s | 68% of 236 | 91 to 97% of about 230, four seeds |
| 12 peers, three times for 8 s | 106 to 110% of 90, but service at times came back after 17 to 32 s | 97 to 113% of 91 to 109, back within 1.4 s, four seeds |
| 120 peers, three and ten times | | 105 to 109% of about 150, and 99% of 129 |
| 360 peers, three times | 4 to 11% | 95% of 305 |
| 12 peers whose lines are the limit, ten times | | **72 to 88%**, back within 5.0 s, four seeds |

Twelve real peers at ten times capacity completed 365 requests a second, which is 131% of their measured peak against 76% before, and service was back after 2 s
(`bench/slow_peers.py`, one run). A share over 100% shows that the rising load stops short of the true peak.

## What each part gains alone

One run each, of the design as it stood at that step.

| part | without it | with it |
| --- | --- | --- |
| paid detours: 120 peers on full lines, three times | 59%, service back after 26 s | 84%, after 1.5 s |
| publishes wait in a surge: 12 peers on full lines, ten times | 57 to 79%, with 11 to 13 publishes a second | 105%, with 1.5 |
| the busier peers count, not the middling one: 120 peers, three times | 15% in one run and 126% in the next, of a peak of 112 to 137 | 107% of 141 |
| four busy peers count if most others queue a little: 360 peers, three times | 55% of 207 | 95% of 305, though a new balancer came in between |

## Wrong guesses

| we tried | what happened |
| --- | --- |
| The 70th percentile of 17 reports | With one machine of twelve capped, healthy peers refused a search and a publish. A small sample needs four more than its share, and peers that have fallen quiet must count as content. |
| Any variation of round trips as a queue | Paths that became 200 to 300 ms long refused publishes. Only variation beyond a third of the trip counts now, which is why full lines show late. |
| Shedding searches from 30 ms | It looked best, at 127% of the peak, because it lowered the peak from 109 to 65. The peak is measured through the door, so always compare the counts. |
| A limit of 250 ms for searches times the queue | It kept 82% of capacity in a test of reads alone, against 88% with 1 s. With 1 s, full lines swung between flood and silence. It is 0.5 s. |
| Learning paths from all replies | One search filled the table with strangers, and a neighbour's quickest time was forgotten just when its heartbeats were lost. |

## The first second of a flood on lines

Lines missed the 80% on three seeds of seven, and in earlier runs service took up to 5.2 s to return. A table of each second showed
that the steady state served 200 searches a second, far above the peak, and that the first 5 s served almost none. In the first second,
the peers sent 3.5 times what their lines carry, and 34 publishes got in. There were two causes.

- The usual number of searches was an average over the last 128. A calm peer takes over a minute for as many, so it still remembered the last
  busy spell and saw no surge. It is now an average over 3 s.
- The limit on running searches saw no queue on a line for most of a second. In a surge it now believes the latest round trips. Outside a
  surge it must not, or a path that has become longer would hold a peer to four searches at a time.

That passed eight seeds, and then kept only 75% on seed 1 after an unrelated change. Once the flood had become usual there was no surge, and
the door swung again. So the latest round trips also count while other peers report queues, which a longer path does not make them do.

| `line_overload_10`, 12 peers | before, seeds 2 to 8 | the first two changes, seeds 1 to 8 | all three, seeds 1 to 8 |
| --- | --- | --- | --- |
| goodput, % of peak | 69 to 97 | 97 to 117, and later 75 | 85 to 123 |
| the peak, requests a second | 112 to 154 | 115 to 144, and later 160 | 119 to 168 |
| goodput, requests a second | 82 to 127 | 120 to 146 | 139 to 150 |
| service is back after, s | 0.9 to 3.1 | 0.9 to 2.1, and later 3.1 | 0.8 to 3.0 |

The goodput is now steady, and its share varies only with the measured peak. The first two changes were not measured apart.
Where processors are the limit, three times capacity kept 93 to 102% on three seeds, against 89 to 105% on eight before. An earlier run, in which
service took 17 s to return, did not recur on any of those eight, and we never found its cause.

We rejected two others on paper. A limit that grows only with completed searches doubles every 75 ms, which is too fast to help, and would
refuse a burst in a network of distant regions. The age of the running searches would close the door whenever one range lacks a lease.

## What is left

- Detours may now spend the hedges' third of the account, since [a broken path could otherwise stop all publishes](promise-check.md#after-the-door-trials-and-resignations). That has a price among 120 peers on
  full lines, by one seed. At three times capacity, service came back after 25 s in place of 1.2. At ten times, goodput fell from 107% to 79%, and service came back after 20 s in place of 32.
- A sudden flood on lines still costs 3 to 4 s. The lines drain sooner, but behind a closed door only heartbeats bring that news.
- The new door has not met an overload on separate machines. At the ordinary load, on 39 machines in three regions, every search was complete.
- Some pauses remain outside the retry account. A failed fill and a failed proposal back off by themselves, since repairs must not wait behind the
  lookups that they would mend. So do new gossip links, rival publishes of one name, and postings for a word whose plan is undecided.
