# Judging leases by other machines' clocks

## The problem

The clock of a paused virtual machine may stand still. Such a holder believed in its lease after it had been dropped, and gave stale answers. 96fc6b6 ended that by
having the voters confirm every read. On loopback that looked affordable. Then we put 150 ms between three regions, and 20 to 30 ms inside each, and a search took ten times as long as before.
A majority of a range's voters always includes a far one, so each of a search's three or four rounds waited for a far round trip.

These are a prototype's figures, on real peers and a busy machine. A spell has about 1,000 searches, and a range covers two runs. 9d7d5af is the last build without confirmations.

| 120 peers in three regions: p50 / p99, ms | a search with a copy | with none |
| --- | --- | --- |
| 9d7d5af | 49-51 / 70-77 | 53-55 / 86-87 |
| **96fc6b6** | **530-542 / 710-791** | **383-542 / 718-800** |
| without its [probes](two-rounds.md) | 351 / 530 | 355 / 542 |
| without its confirmations, which is unsafe | 75 / 93 | 61 / 113 |
| **the prototype** | **153 / 158** | **153 / 154** |
| the prototype with near clocks only, which is unsafe | 59 / 66 | 60 / 88 |

| a search among 360 peers on loopback, net of idling | datagrams | kB | CPU, ms | p99, ms |
| --- | --- | --- | --- | --- |
| 9d7d5af | 139-140 | 69-70 | 10.5-11.6 | 8-10 |
| **96fc6b6** | **586-588** | **151** | **37-39** | **25-27** |
| without its probes | 537 | 108 | 35 | 22 |
| without its confirmations | 174 | 111 | 12 | 10 |
| without both | 140 | 71 | 8.6 | 8 |
| **the prototype** | **170-175** | **112-113** | **10.6-13** | **9-10** |

So each message to a holder had gained 6.2 datagrams and 0.4 ms. Scaled to 186 teams, 5,000 searches a second would take 550 cores in place of 155.

## The floor

**No cheap design can do without an assumption.** Freeze every machine that a search will hear, and cut them off. Let the voters drop the holder and acknowledge a removal. Then thaw
the machines. To the asker, no time has passed. So with no assumption, a search must hear from every set that can drop a holder, which is what confirmations do.

We assume that one of the machines counted has had a running clock. A whole region can be paused at once, so one of them must lie in another region. The floor is then
one far round trip, 150 ms, if everything else overlaps it.

## What we chose

[Juries](juries.md) have since replaced this rule. Holders answer at once and state when their leases end. Every reply also states the latest that the time can be. Both go by [a keeper's clock](keepers.md).

We had once rejected shared time, because the asker may be frozen too, and because such time suffers drift and delay. Here the asker's clock is one of at least four, and nobody sets a clock.
Delay and drift only make a lease's end earlier or the latest time later, so they cost a confirmation and never a right answer.

| choice | why |
| --- | --- |
| four machines, and half of those asked | Any three may freeze, with the asker, the holder and a keeper among them. A wide search hears dozens anyway. |
| the far clock is asked when a request's head has come | Its round trip then overlaps the upload and the reading of the picture. |
| a lookup that follows a handover needs newer times | The early far clock opened a hole: it answers, the region freezes, the others drop a holder and retire a word into its range, and the thawed region asks that holder. A review of the design found this by reasoning. |
| two far clocks, drawn at random | With one, a lost datagram costs a second far round trip, and a dead region costs it to many searches. |
| no far clock if other regions have under a twentieth of the peers | One peer with an odd label would get every search, and its sleep would slow them all. |
| only doubtful holders are asked to confirm afterwards | The prototype repeated the whole search. A holder that its voters still stand by, and that has not been admitted anew, was never dropped meanwhile. |
| readings are dropped after 12 s | The prototype used them for 17 s, which was more than it assumed. |
| `--always-confirm` stays | Whoever cannot vouch for the labels keeps the old promise, at the old price. |

## What failed

**Near clocks only** was the tempting one: a p99 under 90 ms, against 156. We built it, froze a whole region of 24 real peers, and **48 of 48 answers were wrong**. 96fc6b6 gave none, and with the far
clock none of 432 was wrong in nine kinds of freeze. We had planned to offer it as an option, and do not. It would also gain less than it seems: with 0.1% loss the prototype's p99 was 216 ms with or without the far clock,
because two teams in three have only one holder in the asker's region, so a hedge crosses. A late near holder is now asked again beside the far one.

| idea | why not |
| --- | --- |
| confirming the lookups that follow a redirect (built) | While words split, the p99 was 240 ms. Asking for newer times gave 91 to 93, both with near clocks. |
| a time that jumps to the highest heard | A lagging side accepts a frozen holder that was ahead. |
| the asker asks the voters, or they ride in lookups | Still eight datagrams a team, and records' ranges are known only after the first round. |
| one voter with a veto | Two crashes would block a range for good. |
| drops wait for nearly all machines | A lost region stops all writes. |
| confirming only records | A stale lookup silently hides an image, and a far round trip remains. |
| the kernel's notice of a pause | Not every hypervisor gives one. |

All but the first were rejected by reasoning.

**How long to wait for clocks** took three tries. Twice a peer's learned delay was too short in a flood: searches gave up on replies that were still coming, and asked every holder to confirm, which
fed the flood. So the wait grows with the congestion. Then the simulator (seed 5001244) showed it too long: on four machines, one of them slow, the wait was 3.7 to 5 s, and searches at healthy peers ended `busy` after 2.
Now a slow clock gets a third of the time that is left, or 300 ms, and a suspended peer is not asked.

## Checks

`vouching.pml` shows that a lease which passes was still running, with clocks that stop and drift, any delay and a change of keeper. `proving.pml` shows whose word is needed, and from when.
Each breaks without any one of its rules. `tests/mutations/proofs.toml` takes the rules out of the code, and the simulator freezes machines and regions with their clocks, also during a handover.

## Result

`bench/many_peers.py --peers 1440 --seconds 24` on 32 quiet cores, in turn, with every answer checked and complete. The new build also has [two rounds](two-rounds.md). The old one's second run was starved by its host.

| | 96fc6b6 | with proofs |
| --- | --- | --- |
| search p50, ms | 10.1, 27.9, 11.5 | 6.1, 6.2, 6.4 |
| search p99, ms | 21.0, 89.7, 25.3 | 11.1, 11.2, 11.5 |
| a peer's second: CPU, ms | 7.64, 10.61, 8.23 | 3.60, 3.71, 3.75 |
| datagrams | 100.5, 104.6, 100.2 | 45.6, 45.8, 45.8 |
| wake-ups | 75.0, 77.7, 74.9 | 34.5, 35.1, 34.8 |
| idle: CPU, ms | 0.46, 0.51, 0.44 | 0.62, 0.75, 0.58 |
| publish p99, s | 1.23, 1.32, 1.25 | 1.19, 1.25, 1.23 |
| searches that waited for voters | all | none of 10,653 |

The same comparison at `ab1df38`, which adds members' keys and the rules for pressure, gave back a part of that. The p99 went from 21.2, 39.0 and 23.9 ms to 13.1, 12.2 and 12.2, the CPU from
8.12, 8.72 and 8.19 ms to 3.89, 3.74 and 3.89, and the datagrams from 101 to 47. The publish p99 rose from 1.21, 1.25 and 1.32 s to 1.73, 1.74 and 1.73.

`bench/regions.py` with 120 peers, on four cores of a crowded machine. A spell has about 1,000 searches, and all were complete and right.

| search p50 / p99, ms | 96fc6b6 | with proofs | target |
| --- | --- | --- | --- |
| three regions | 530 / 710 | 151 / 178, 151 / 158 | 160 |
| with 0.1% loss | 530 / 750 | 151 / 179, 151 / 179 | 170 |

**So the median is at the floor, and the p99 mostly misses by one near round trip.** We traced two further spells. In each, one word split, and most slow searches fell in the next 0.7 s.
They learned of the split from a lookup's answer, and so needed a newer far clock, which then left 25 ms late. Most others had a read go to another region.
Four spells with a frozen vocabulary had p99s of 165 to 185 ms, but three networks shared the cores then, so they neither confirm nor refute that.
A retired word now [keeps answering from its list](the-askers-time.md#across-regions) for some seconds, so that the first clock does.

With `--adapt --churn 100 --publishes 4 --seconds 150`, 24 words split and 8 peers were replaced, which is over fifty times the churn that we plan for. 36 of 5,578 searches waited for voters, and a newcomer's first 7 s
would explain about half of them. That spell shared the cores too, and its p99 of 1.2 s is unexplained. In another, with 19 splits and no departure, none of 2,759 did.
