# A door that reads the age of datagrams

The rules are [below](#the-rules-in-070). They replace [the pressure](pressure.md), its pace, and the meter's paths.

## The problem, and how we knew

[Among 60,160 peers](where-the-time-goes.md) the door admitted 44% of the searches while none completed. The queues stood in the machines' tunnels, where no thread feels them.
`bench/starved.py` shows the same with 528 peers: 1.8% of the searches complete, and no publish. Even with a quiet control plane, 54% got in and 3.5% of those completed.

The old door knew a line's queue only from heartbeats. Those go once a second, and half of the peers only listen. It also ignored the first 250 ms, and needed a third of the peers to agree.
And it shed publishes first. In the simulator's floods it saved 0.1 to 0.9 of them a second, where their share was 5 to 10.

## Three signals that we weighed

At ten times the capacity, a message that is sent 0.1 s into the flood arrives after 1 s. So nothing that peers *tell* each other can shut the door in time. Only what a datagram shows by arriving can.

| signal | verdict |
| --- | --- |
| The rate of arriving lookups, as before | Built again, and dropped. Behind a full line they arrive at the line's rate, which may be little over the usual one. With it 272 of 423 searches got in during a flood's first second, and without it 284 of 373. Acting on it before any queue showed gave 283 of 454 |
| A knock: each search first times three neighbours | On paper. It needs no clock, but costs every search a round trip, which is a far one for a third of unlabelled peers |
| **The age of each datagram, by a time that all share** | Chosen. It gives 35 samples a second in place of 3, with no datagram of its own. It costs 8 bytes, which [juries](juries.md) need anyway |

The shared time follows the quickest clock. A peer judges ages by the offset that it had 3 to 6 s ago, so a leap blinds it for that long and never shuts a door.

**Queues alone were not enough.** With three of eight machines queueing, the median peer reported 5 to 60 ms while searches took 2 s. A lower quantile would let one capped machine shut every door.
What tells the two apart is whether searches get round the slow machines. So peers also report how long their last search took, and a few peers' queues count once most searches are late.
Lateness alone counts for nothing, or a partition would shut the door.

## What each step gained

`mosaic-stress`, seed 1, at ten times the peak for 15 s. "Lines" is `line_overload_10 --peers 120`, and "starved" is `starved_10 --peers 192`. Figures are from the fourth second on.
Each row adds to the one before. The peak is measured through the door and varies by a fifth between rows, so heed only large steps.

| | lines: served a second; of the admitted searches | starved: the same |
| --- | --- | --- |
| 0.6.0 (over the whole flood) | 22 | |
| ages in place of paths, one level, no pace | 12; 23% | |
| repeated confirmations paid for one by one, hedges that earn nothing for lateness, and lateness by a search's last useful answer | 23; 50% | 37; 34% |
| peers agree on the level, and take up room by their rate of requests | 17; 19% | **5; 3%** |
| lateness by a search's whole time, room only without strain, and own queues that raise no level | 42; 99.6% | 65; 84% |
| steeper, and no hedges while a third of the peers queue | 41; 95% | 68; 91% |
| with [the constant control plane](constant-control.md), and late searches that ask no more in a flood | 44; 100% | 85; 95% |
| the final rule, on seeds 1 to 4 and on seed 1 | 49, 55, 48, 40; 99.5, 100, 100, 79% | 97; 98% |

The last row was before the ebb was slowed near the limit, which took the fourth seed to 46 and 99%.

On real peers, `bench/starved.py` at the full share, one run each on a busy computer:

| | complete a second | of the admitted | publishes a second | control datagrams in a peer's second |
| --- | --- | --- | --- | --- |
| 0.6.0 (whole spell) | 1.6 | 4% | 0 | 35 |
| the new door alone | 1.0 | 4% | 0 | 37 |
| and the control plane | 7 | 46% | 1.5 | 12 |
| and confirmations as a fallback paid for under pressure | 36 | 87% | 2.6 | 8.1 |
| and no quick ebb while anybody queues, and lateness from 200 ms | 35 | 95% | 7.5 | 6.8 |

**No part helps alone.** The old control plane fills the slow machines by itself, whatever the door does. And the free fallback to confirmations trebled a search's cost just when the keepers' polls were late, which kept them late.

## Wrong guesses

| we thought | what happened |
| --- | --- |
| Each peer can find its level alone | Those on quick machines saw least, and let nearly all in. The mean level was 3.4 while a fifth got in |
| A low rate of requests means room | It also falls behind a full line. The level ebbed by 4.5 steps a second in the worst of the flood |
| A search that timed out says nothing, and only answers count | Searches that failed for an empty account then looked quick |
| A peer's neighbours show how far the network reaches | A tester's far clients around near holders had 13% of their searches refused for good. Peers now also take the reach that most others report |
| A path's first round trip is its distance | Witnesses are first called in an overload, so 4 s passed for distance |
| Everybody can read ages | Nobody follows a guest's time. After the holders had restarted, a guest refused 40% of its searches. The same tester found it |
| One slow machine is outvoted | Its peers were most of a small network's senders. They now have one voice |
| A short excess on the line is a queue | Paths that became 30 ms longer made 64 racing publishes go one at a time |
| Then the first 50 ms can always be left out | Floods on 12 peers' lines kept 56 to 89% of the peak on six seeds, and got holders suspended. Counting them under pressure gave 91 to 101% |
| Ages make the share of lost datagrams needless | [A short buffer](short-buffers.md) overflows unseen |
| One ebb suits every size | After control had become cheaper, floods among 12 peers missed their limits. Below 48 peers the ebb is now up to four times as quick, and the few that always get in need queues under 25 ms, not 50. That passed seven seeds on lines and three on processors. We chose it on those seeds |
| The ebb can quicken whenever nobody queues | It overshot the capacity by half before any queue showed |

## What it costs

- The frame grew from 36 to 48 bytes, and the datagram with it. That took a fill over a line with a short queue from over 4 MB/s to 3.96, until its window opened more gently after a queue.
- Publishes keep their share, so fewer searches are served in a flood of both. Among 6 simulated peers it is 104 and 9 a second, where it was 118 and 0.1.
- A flood of publishes alone leaves searches 45 to 62% among 360 peers.
- The pace, the wary and swamped states and the surges are gone. The window for publishes, the turns of background work and the patience with hubs remain, so it is not yet one rule.

## What is left

- [The first 3 to 5 s](bugs/a-floods-first-seconds.md) of a tenfold flood.
- The slowest eighth of the machines sets the capacity of `starved.py`, since askers keep choosing them and every publish waits for them.
- By reading, at full size some machine always queues. So a partition that makes most searches late would shed the others too.
- Clean-up has no share of its own, and a search is not charged for the records that it reads.

## The rules in 0.7.0

### What a peer measures

| measure | how |
| --- | --- |
| the queue in its thread | How long datagrams and HTTP requests wait, in the middling one of three spells of 50 to 150 ms. So a brief stall does not count. |
| the queue on its line | Every datagram carries the network's shared time, so its age is known. The queue is what the requests from most of the last seven machines exceed the **reach** by, or half of that for round trips. They must have come steadily. Of a search's round trips only the quickest count, since the rest tell of slow holders. |
| losses | Gaps in the datagrams' numbers show them, leaving out the worst machine. A [short queue](short-buffers.md) overflows before it is long, so losing 2.5% in runs of three or more, or 6% in any way, counts as a queue of 50 ms, as far as searches are late for it. |
| the reach | One and a half times the quickest round trip to the second furthest neighbour, or what most other peers report if that is more. It follows a path that has become longer by 15 ms a second. |
| lateness | How long its last search took, over 200 ms plus twice the reach. |

Every datagram reports these of its sender, and its age shows a queue on the sender's way out. A **strain** is a queue over the 50 ms that are bearable. From 370 peers on, a wait of 6 ms for the thread
counts as that much, since a search waits for the worst of hundreds.

In the table below, "the queue" is this peer's or the network's, whichever is longer. The first 50 ms on a line count, there and in its strain, only once the level has lasted.

The network's strain is the one that a third of about 30 peers report, or a majority in a small network. One machine of three or more never decides it alone.
While most searches are late, the second worst machine's strain counts too, up to their lateness. So a few slow machines shut no door for as long as searches get round them, and neither does a partition.

### The rule

While the network's strain is over one, each peer's **level** rises. Each step of it halves the share of requests that get in, and a long queue sheds more at once.
Afterwards it ebbs: slowly while the traffic is near what filled the network, and within seconds if it is far less. Among under 48 peers it ebbs up to four times as fast. Peers move their levels towards most of the others'.

Publishes bear the same level while they make a quarter of the requests between peers. The kind that makes more than its share is shed harder, and the other less.
They cannot go round a machine, so while there is a level they bear up to three more steps if any machine queues for over 200 ms.

| when | effect |
| --- | --- |
| requests suddenly come twice as fast, through a queue of 10 ms on the line | A flood may have begun. Publishes wait for up to 1 s. Searches wait for up to 0.2 s, and get `busy` if the queue is then over 80 ms. |
| a request loses its lot | It gets `busy`. Until the level has lasted, a search first waits 0.2 s for the queue to pass, and a publish 3 s. |
| this peer's own queue is over 100 ms | Its door sheds too, for as long as that stands. |
| 512 searches run here, or their number times the queue comes to 0.5 s | Further searches are treated likewise. |
| the queue is over 20 ms. If this peer has made or served a search in the last 10 s: over 20 ms divided by the publishes running here, and over 3 ms | Further publishes wait, for up to 3 s. Removals wait likewise beside other removals, but are never refused for it. |
| many publishes come to one peer at once | It begins 512 divided by the number of peers, and at least two. More follow as those end, or once they have waited 2 s without pressure. |
| a publish has taken over 5 s, as it may with slow disks | The peer runs fewer at once, until quick ones follow or 30 s have passed. |
| the strain is over 0.4, or the peer is congested | Background messages that are not urgent leave one at a time, at gaps of up to 8 s. No hub that is alive is gone round. |
| the queue is over 30 ms, round trips are 60 ms longer than the reach, or the level has lasted | The peer is **congested**. Background writes are paid for as long shots, hedges wait longer, and no write takes a detour. |
| there is a level | Resends and detours wait up to four times as long. |
| a third of the peers have queues of 125 ms | Nothing is hedged, and a search that has run for 0.7 s asks no more. |

While queues are under 25 ms, 32 searches and 32 publishes may always run in the whole network, divided evenly among its peers.

A peer whose queues are full, or would use up half of a request's time, answers `busy` to the peer that asked. That one turns to
another holder or asks again later, and does not take it for dead.

### One client that floods a peer

Each request is judged by the load that would be left if no client asked more than its own does. So a flood gets `busy` while the peer's other users get in, and their pictures are read first.
A client is an IP address, or the one that a proxy nearby appends to `X-Forwarded-For`. Programs on one address share their fate.

### Blind spots

- A sudden flood on lines gets in for 0.1 to 0.2 s, and on processors for longer. Ten times the capacity therefore costs 2 to 3 s of service.
- If all paths become over 100 ms longer at once, a busy network sheds until the reach has followed.
- If only the holders of one popular range are swamped, searches that need it are partial until the load has moved.

Watch `mosaic_congestion_seconds`, `mosaic_lag_seconds`, `mosaic_searches_refused_total` and `mosaic_retry_balance`. `mosaic_method_datagrams_sent_total` tells which kind of message has grown.
The reasons and figures are in the journal, for [retries](retries-and-overload.md) and [the door](door-by-age.md).
