# 6, 000 peers on 24 machines, with a constant control plane and a new door

## The question

`bench/starved.py` imitates slow machines with queues and pauses. Real ones lose up to half of their time to their hosts, and one computer cannot carry 6,000 peers.
Does [the door](door-by-age.md) take those hosts' stalls for an overload, and refuse a load that could be carried? Do 6,000 peers now carry their share of the full load when it begins as a step, and does three times that leave a trace?

A second borrowing asks what [juries](juries.md) would add: do the same peers carry that load with no region labels, where 0.6.0 completed under 3% of the searches?

## Method

24 virtual machines of eight cores ran 250 peers each, with an MTU of 1,500 and no added delay, by the [trial](unattended-trial.md#a-trial-on-many-machines) `floor,found,preload,idle,sudden,overload,check,stop`.
The whole share is 500 searches and 200 publishes a second. Each spell began as a step, lasted 20 s and counts from its first second. Each borrowing cost about 24 core-hours.
The first ran 97ac25cc with three region labels. The second ran the first build of the juries on top of cb8b4e31, with none. [Both summaries](experiments/twenty_four_machines) are whole.

A machine is **starved** in a spell if its host took over a third of its time. The hosts differed between the borrowings and from spell to spell, so the two cannot be compared closely.

## The answer

**Neither carried the share three times of three.** But nothing collapsed, nothing was lost or wrong, and both served twice the share during the flood.

| | starved machines | searches complete | on the other machines | p50, ms | publishes saved | datagrams in a peer's second |
| --- | --- | --- | --- | --- | --- | --- |
| **labels:** half the share | 2 | 100% | 100% | 25 | 100% | 30 |
| the share | 2 | 100% | 100% | 22 | 100% | 53 |
| again | 8 | 89.5% | 98.2% | 53 | 30% | 72 |
| again | 12 | 90.2% | 95.8% | 113 | 37% | 67 |
| three times the share | 5 | 71%, or 94% of those let in | | 166 | 35% | 150 |
| the share, from 5 s after that | 3 | 99.99% | 100% | 28 | 100% | 66 |
| **juries, no labels:** half the share | 7 | 99.98% | 100% | 36 | 100% | 32 |
| the share | 8 | 93.1% | 98.1% | 67 | 84% | 68 |
| again | 9 | 96.9% | 99.1% | 63 | 98% | 61 |
| again | 9 | 92.1% | 98.5% | 53 | 37% | 67 |
| three times the share | 7 | 70%, or 96% of those let in | | 151 | 57% | 159 |
| the share, from 5 s after that | 4 | 99.8% | 99.99% | 29 | 100% | 63 |
| [0.6.0, no labels](where-the-time-goes.md): the share | | 2.8%, 0.2% | | 1,635 | 0% | 269 |

The control plane stayed at about 8 datagrams in the flood, where it had reached 46 to 68 at full size.

## Where the time goes

With labels, at the share. Bare processes on the same machines, whose searches each waited for 32 others, had a p50 of 8.4 ms and a p99 of 42: that is the limit. Waiting for 110, they had 41 and 189.

| ms until, median / p99 | 2 machines starved | 8 starved |
| --- | --- | --- |
| a search is planned | 1.0 / 4.9 | 1.1 / 65 |
| its first lookups are sent | 2.1 / 14 | 2.3 / 99 |
| half are answered | 5.4 / 59 | 8.9 / 1,393 |
| 90% | 9.2 / 90 | 22 / 1,503 |
| the last | 14 / 112 | 39 / 1,521 |
| records are read and compared | 20 / 180 | 52 / 2,283 |
| **times the limit** | **2.4 / 4.3** | 6.2 / 54 |
| a publish's record is saved | 31 / 333 | 316 / 7,487 |
| half of its shares | 744 / 1,121 | 4,852 / 10,909 |
| 90% | 1,106 / 1,416 | 10,259 / 11,278 |
| the last | 1,121 / 1,603 | 10,328 / 11,280 |

| the median machine (the worst tenth) | 2 machines starved | 8 starved |
| --- | --- | --- |
| peers computing | 9% (11) | 14% (18) |
| sending: peers in the kernel | 7% (10) | 11% (14) |
| tunnels, generators and all else | 11% (12) | 11% (14) |
| waiting for the disk | 1.3% (2.0) | 1.9% (2.5) |
| waiting for the host | 7% (31) | 20% (48) |
| idle, waiting for others | 64% (36) | 41% (20) |

**The last were on slower machines.** The last lookup had first gone to the same three machines in 49 to 57% of the searches. Their hosts took 39 to 53% of their time, and the others' 8 to 19%. They still got two thirds or more of the others' lookups.

## What stands in the way

1. **Every publish waits for the slowest machine.** The median machine was 41% idle while 70% of the publishes failed. Late hubs were then gone round, which took direct writes from 2 to 7 datagrams. [The design for that](fences.md) is not built.
2. **Askers keep choosing slow holders.** Hedges were 13 to 28% of the read messages.
3. **Lookups take 30 datagrams of a peer's second, and writes 11,** for budgets of 20 and 8. [Asking fewer teams](fewer-teams.md) is only measured.
4. **A starved machine's own searches** make most of the failures. Its door lets in many that then time out, and the slowest 1% of its `busy` answers take 2 s.
5. With juries, hearings rose from 3 to 26 datagrams at three times the load. Lateness still makes work there.

The door refused nothing in the spells that were carried, and 0.02% at half the share beside seven starved machines.

The busiest peer served 336 to 612 lookups a second at the share, for a target of 250. The spells are too short to show whether splits end that, though it was about 140 after the flood.

## Before the next borrowing

The next question is whether juries, [grades](grades.md), [quick suspensions](fences.md) and [128 lookups](fewer-teams.md) carry the share beside eight starved machines.
`bench/starved.py` must pass first, and **at the full share it does not**, so no machines were borrowed for it. Its 528 peers need about 50 datagrams a second each there, and six of its 16 machines bear 35 or 45.
Each row is one spell of 15 or 20 s, on six cores of a computer that other work kept full. A later spell of a run finds the slow peers already graded or suspended.

| build | spell | searches a second: complete, of about 88 | of those let in; the check wants 95% | publishes, of about 18 | epochs for each peer; it allows 0.5 |
| --- | --- | --- | --- | --- | --- |
| juries | first | 34 | 91% | 7 | 0.53 |
| and grades, fewer lookups, quick suspensions | first | 26 | 80% | 4 | 1.7 |
| | second, after half the share | 61 | 98% | 14 | 0.57 |
| and a queue on the own line counts at once while others queue too | first | 59 | 97% | 13 | 1.7 |
| | second | 73 | 99% | 17 | 1.1 |
| and a reserve hub, and no verdict while two neighbours' machines queue | first | 46 | 94% | 10 | 2.4 |
| and no verdict while any two machines queue (not kept) | first | 35 | 80% | 7 | 0.69 |

At three times the share, as a second spell, both of the first two builds passed, and served 64 and 74 searches a second. No run collapsed or gave a wrong answer, and the control plane stayed under 7 datagrams.

**What stands in the way.** The check of epochs and the service pull against each other. The slow machines cannot bear their writes, and suspending their peers is what lets the rest go on: the last row has a third of the epochs, and serves less.
Either the slow must shed their writes without an epoch, or the check should count the datagrams of votes, which fell twelvefold for a suspension. A first spell also serves less than a second. That is not traced, and the runs are too noisy to rank neighbouring rows.

## The third and fourth borrowings

`bench/starved.py --budget` then [passed](a-queue-that-begins.md). The third borrowing asked the question above. The fourth asked whether the cures for what its flood showed work, before 256 machines were paid for.
Both had default settings and no labels, and cost 23 and 40 core-hours. **The hosts were kinder than before:** at most one machine was starved, so these rows do not show that eight would be borne.
The last three rows count the requests of 20 machines, without the four that were to get a fault.

| build | load | searches complete | p50; p99, ms | publishes saved | their p50; p99, s | datagrams |
| --- | --- | --- | --- | --- | --- | --- |
| 736b6381 | the share, as a step, three times | 100% | 24; 119, 20; 86, 17; 52 | 100% | 1.1; 1.3 at most | 38 to 41 |
| | three times the share | 80%, or 95% of those let in | 179; 2,008 | 59% | 5.8 | 133 |
| | the share, from 5 s after that | 99.3% | 21; 271 | 99.95% | 1.1; 5.1 | 55 |
| e89ab268 | the share, as a step | 100% | 13; 64 | 100% | 1.1; 1.2 | 39 |
| | 65 s with churn and other hot words | 100% | 12; 83 | 100% | 1.1; 1.4 | 42 |
| | one machine dies, one is capped, and two are cut off for 25 s | 99.91% | 13; 101 | 99.96% | 1.7; 6.8 | 58 |
| | three times the share | 99.6% | | 100% | | 144 |

The limit was 4.5 and 12 ms in the third borrowing, and 4.1 and 49 in the fourth. So the median took 3 to 5 times the limit, and the p99 4 to 10 times there and 1.3 to 1.7 here. [The summaries](experiments/twenty_four_machines) have each phase.

In the first flood one machine's queue reached 3.4 s. A quarter of all shares then went to a reserve hub and directly, into that same queue, and writes were 62 of its peers' 95 datagrams a second.
Hubs now wait for a queue that grades tell of. The second flood saved every publish, but its machines were quicker too, so that does not measure the change.

**Copies were not restored within the minute.** Two minutes after the machine died, heartbeats were still at 5 a second, which means scattered teams.

We then put 150 ms between three sites and founded anew. [That took 188 s](bugs/founding-across-regions-is-slow.md) in place of 15. We gave the machines back too early by mistake, so **there is no figure for searches across regions at this size.**

## The fifth borrowing

**The question.** Do 6,000 peers without labels, in three regions 150 ms apart, answer half their share within one far round trip? And does the release carry its share as a step, three times of three?
One computer cannot carry them. The budget that is left pays for nine minutes of these machines, and for no larger cluster.

**Both, yes.** It ran e7cfd02e with default settings, and cost 20 core-hours. Each spell began as a step and lasted 20 s. No answer was wrong. [The summaries](experiments/twenty_four_machines) are `fifth-near.txt` and `fifth-regions.txt`.

| | starved machines | searches complete | p50; p99, ms | times the limit | publishes saved | their p50; p99, s | datagrams |
| --- | --- | --- | --- | --- | --- | --- | --- |
| the share | 2 | 100% | 18; 72 | 1.7; 1.4 | 100% | 1.0; 1.1 | 41 |
| again | 5 | 100% | 16; 80 | 1.6; 1.5 | 100% | 1.0; 1.1 | 39 |
| again | 5 | 100% | 13; 122 | 1.3; 2.3 | 100% | 1.0; 1.8 | 39 |
| three regions, half the share | 4 | 100% | 151; 202 | | 100% | 2.1; 2.4 | 23 |
| again | 1 | 100% | 151; 174 | | 100% | 2.0; 2.2 | 22 |
| the target for regions | | | 160; 250 | | | | |

The limit was 10 and 53 ms: bare processes on the same machines, whose searches each waited for 32. Across regions it is the far round trip of 150 ms, and we measured no floor there.
The peers count the phases below in buckets that are a fifth wide, so those differ a little from the generator's figures.

| ms until, median / p99 | the share, five machines starved | three regions |
| --- | --- | --- |
| a search is planned | 1.0 / 4.1 | 1.1 / 6.1 |
| its first lookups are sent | 1.9 / 11 | 2.2 / 14 |
| half are answered | 5.8 / 38 | 5.3 / 52 |
| 90% | 8.6 / 47 | 10 / 99 |
| the last | 13 / 60 | 17 / 150 |
| records are read and compared | 15 / 75 | 20 / 159 |
| it is answered | 15 / 75 | 163 / 199 |

| the median machine (the worst tenth) | the share, five machines starved | three regions |
| --- | --- | --- |
| peers computing | 9% (11) | 6% (7) |
| sending: peers in the kernel | 6% (7) | 4% (6) |
| tunnels, generators and all else | 10% (11) | 8% (9) |
| waiting for the disk | 1.0% (1.7) | 0.8% (1.8) |
| waiting for the host | 8% (36) | 6% (42) |
| idle, waiting for others | 63% (39) | 75% (37) |

**The last were on slower machines.** In 41 to 60% of the searches the last lookup had first gone to the same three, whose hosts took 31 to 44% of their time. Across regions, lookups and records stay near, and only the hearing goes far.

Still missed: 35 datagrams, and 250 lookups a second at the busiest peer, which served 441 to 484 at the share. The founding across regions took 21 s, so the 188 s of the fourth borrowing did not come again.
