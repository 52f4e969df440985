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
