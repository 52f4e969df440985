# Work caused by failure needs a budget

## The problem, and how we knew

The first run on separate machines put 540 peers on nine one-core virtual machines and published 5,400 images with 24
in flight at each machine. It never finished. After the load had ended every core stayed saturated, and a quarter of
the peers were believed gone. The same peers on one 32-core machine had shown nothing of this, nor had the simulator, in
which computing takes no time.

One machine's counters named the cause. Of its 4.8 million datagrams only 0.5 million were writes. 2.6 million were
control traffic and 1.1 million were route searches, 1.7 million in all were resends, and only 2.2 million arrived.
Four mechanisms each answered slowness with more datagrams:

| mechanism | before | now |
| --- | --- | --- |
| resends | every silent call, from 20 ms on | a bucket for each priority, filled by replies and by 4 a second |
| route searches | every write that had waited 2 s asked 8 peers, with resends, twice a second | 2 fruitless searches a second, no resends; one that finds a newer route is free |
| lease retries | every voter, every 0.6 s | none to a voter that has one outstanding |
| surveys | every 0.15 to 0.7 s for as long as they failed | the rest grows to 5 s |

A fifth fed them: gossip reported slow peers as gone, and that rumour alone unseated a witness, which cost an epoch and
more gossip. A witness now loses its seat only to heartbeats that really go unanswered.

## Result

The same bulk publish, on the same machines, as counted by one of them:

| | before (70 s) | after (50 s) |
| --- | --- | --- |
| datagrams sent | 1,826,628 | 414,643 |
| of which resent | 645,214 | 32,100 |
| calls timed out | 390,780 | 910 |
| records stored | 415 | 1,359 |
| peers believed alive, of 540 | 420 | 540 |
| core busy after the load ends | 86% | 51%, while words went on splitting |

We changed all five at once, so we do not know how much each gave.

## What it left

At 1% of the full load those nine machines then gave a search p99 of 202 ms, against 32 ms without publishes. Sending
wide writes in waves had cut p99 by a third on one large machine ([placement](placement.md)), but ten machines with it gave
308 ms. One run each, with cores 70 to 98% taken, cannot rank the two. Pacing does not help a core that has no slack.

## Wrong guess

We thought that priorities made heartbeats safe from overload. They only order one process's queue. When 60 processes
share a core, the queue that matters is the kernel's, and there control traffic competes like any other.

# A partition among 6,000 peers

## The problem, and how we knew

Those budgets held up to 600 peers. Then we cut 10 of 90 two-core machines off for 20 s, under their share of the full
load. Two and a half minutes after the heal, with the load long over, every core was still saturated. Each peer believed
half of the others gone, and sent 124 control datagrams a second where an idle one sends 8. No answer was wrong.

A machine carries about 200 datagrams a second for each of its peers. Four loops kept it above that:

1. Repairs delayed heartbeats, late heartbeats looked like deaths, and those called for repairs.
2. The small side found nine tenths of its gossip partners silent, and reported them gone. At the heal those reports
   flooded the large side. In the simulator, 24 peers of 240 had listed 160 as gone after 25 s.
3. The door refused no publish. It lets one write at a time through whatever the queues, and among 6,000 peers none ever has two.
4. Every new epoch is news for every peer. Once the news outran the logs, each peer pulled whole tables once a second.

## The signal

A peer starts a search every 12 s, which is too seldom to measure queues by. But it exchanges three heartbeats a second.
**Congestion** is the smoothed excess of their round trips over the quickest to the same neighbour, less 30 ms. That
sees a busy core and a busy link alike, and distance does not count. The quickest ages by 2 ms a heartbeat: without that,
a path that had become longer for good would have slowed repairs for good.

## What each step gave

Each row adds to the one above. One run each, with a ninth of the machines cut off for 20 s. The last three are on 100
machines. "Short" is the peers' own count of ranges under repair, in which each range counts once for every member.

| | short, 10 s and 45 s after the heal | fewest believed alive | complete searches, and over how long | afterwards |
| --- | --- | --- | --- | --- |
| `629e048` | 30,000; 38,000 | 47% | 22% of 60 s (a quarter of the generators) | no recovery, even without load |
| slower repairs, longer suspicion, no reports from the small side | 19,000; 26,000 | 86% | 37% of 80 s | none under load; slow without |
| publishes and searches refused, floods of news not passed on | 4,700; 5,500 | 88% | 80% of 80 s | nearly whole once the load ended |
| eight times the rest between pulls (`bd46560`) | 1,600; 180 | 88% | 92% of 120 s | recovers under load |

In the last run searches were partial until about 45 s after the heal. After 90 s about one in a hundred was still refused.
That was probably a fault that the simulator found later: a peer that had lost its ranges sent no heartbeats, and so kept its
last measure for good. It now forgets it, but the partition was not repeated on those machines.
Publishes are nearly all `busy` during the partition, since each touches some range on the other side.

The constants are first guesses that worked. Nothing here applies below 96 peers, where we had not seen such a collapse.

## Wrong guesses

- I put an epoch at 200 datagrams, for its survey and votes, and so expected pacing alone to do. Telling 6,000 peers
  costs about 700 more, and that part grows with the network. At 60,000 it will be nearly all.
- I thought that the door was already closing. Its counter stood at zero.

## What is left

- Routes should reach only those who use them, or at a fixed rate. Until then a fault that touches a share of the network
  costs each peer in proportion to the network's size.
- 90 peers on 90 machines, given 5,760 publishes at once, acknowledged about 1,000 a second with their cores half idle,
  and answered a sixth `busy`. Two of 33 machines that we sampled were much busier, and one took four times the datagrams
  of the others, while each of the others sent 300 again a second. We think that all resend to the slowest. The transport had no
  window for each destination. [slow-or-dead.md](slow-or-dead.md) adds one, and finds that the door matters more.

## Audits were part of it

On 528 peers, 256 audits at once saturated the machines and got holders evicted. An audit has ten times a search's messages,
and ran at a search's priority without passing the door. It then counted the silent holders as lost copies, and reported
one or two where there were four. Audits now pass the door as publishes do, ask about 32 words at a time, and answer `busy`
when silent or filling holders leave a count below three. A like burst on 600 peers then changed no epoch.
