# Writes that do not wait for a late holder

A late holder is now suspended within a second, for all its team's ranges at once. [The last section](#the-rules-in-070) has the protocol as built. Parts of the design [remain](#what-remains).

## The problem

A publish waits for all four holders of about 290 teams, so among volunteers some holder is always late. With 1% of 480 real peers stopped for 1 to 10 s, publishes took 2.4 s (p99 5.3), and with 2.6% they took 3.8 s (7.2) and 88.5% were saved.
Each late holder waited out a lease of 3 s, and was then voted out and in again for each of its 8.7 ranges, for about 1,500 datagrams. An overload of 60,160 peers logged 353,000 suspensions.

Promise 1 stands: every posting is synced in its list on three live peers before the acknowledgement, and an answered lookup has every acknowledged one.

## Result

[`bench/volunteers.py`](../bench/volunteers.py) ran 480 real peers on five cores of a busy host. Each figure is one run. The rule about queues at two machines came after them.

| | publish p50, s | p99, s | % saved | control datagrams in a peer's second |
| --- | --- | --- | --- | --- |
| before | 2.39, 2.49 | 7.7, 9.0 | 100, 99.6 | 9.3 |
| quick epochs alone | 1.84 | 3.8 | 100 | |
| with the reserve hub and later tuning | 1.41, 1.26 | 3.27, 3.13 | 100, 100 | 8.1, 8.3 |
| target | 1.5 | 3.5 | 99.9 | 8 |
| `--scale 2.6`, before | 4.10 | 9.3 | 99.2 | 14.5 |
| `--scale 2.6`, after | 1.90 | 4.15 | 100 | 10.4 |
| target | 2.5 | 4 | 99.9 | 8 |

A stall costs 126 datagrams of votes in the simulator, and cost about 1,500. Two in one team cost 530 to 650.
**It has not run on the starved machines** that [saved a third of the publishes](twenty-four-machines.md). Where a third of the machines have deep queues, the simulator saves no more than before, since nobody is suspended in an overload.

## The choice: quick epochs behind a fence

We set out to build **fences**: save at any three of four holders, with no vote, once the fourth's grant has ended. They lost to a plainer design.

> A late holder is suspended **at once, for all the team's ranges in one message**. Nobody waits for its lease. The first write after that waits until the lease's end has been [told to the juries](juries.md), and ends are short.

So a late holder still costs epochs, but about 100 datagrams for them. The reason is that **both designs wait for the same thing**, the late holder's end and a telling. A vote fits inside that wait.

Publish p50 and p99 in seconds, from [`late_holders.py`](experiments/late_holders.py). It has no queues or loss, and its first row is 8 to 21% below what was measured.

| design | `volunteers.py` | `--scale 2.6` | 60,000 peers | far apart |
| --- | --- | --- | --- | --- |
| before | 2.2, 4.9 | 3.0, 6.2 | 3.2, 5.7 | 4.8, 7.6 |
| fences alone | 3.2, 10.1 | 6.1, 12.9 | 6.3, 11.2 | 7.7, 13.2 |
| fences, any holder leads | 1.2, 4.8 | 1.7, 7.5 | 2.0, 6.6 | 3.6, 8.1 |
| and a witness stands in | 1.2, 2.6 | 1.5, 3.1 | 1.9, 3.4 | 3.5, 5.2 |
| **quick epochs** | 1.2, 2.7 | 1.5, 3.2 | 2.0, 3.4 | 3.6, 5.2 |
| but ends of 3 s | 2.4, 5.0 | 3.2, 6.8 | 3.4, 5.9 | 5.1, 8.3 |
| but the latest vote's end | 1.5, 3.4 | 2.2, 4.4 | 2.6, 4.2 | 4.2, 6.5 |
| but no stand-in | 1.3, 7.3 | 2.5, 9.9 | 2.1, 8.6 | 3.7, 10.1 |
| but no parcel to a second holder | 1.5, 3.1 | 1.8, 3.9 | 2.2, 3.9 | 3.6, 5.5 |
| but no second hub | 1.2, 2.8 | 1.5, 3.4 | 2.4, 3.6 | 3.5, 5.2 |
| but a patience of 0.3 s | 1.1, 2.6 | 1.4, 2.9 | 1.8, 3.3 | 3.5, 5.2 |
| but a patience of 1 s | 1.7, 3.4 | 1.9, 4.4 | 2.3, 4.1 | 3.9, 6.0 |
| but no wait for an end | 1.2, 2.1 | 1.4, 2.7 | 1.8, 2.8 | 3.3, 4.6 |
| target | 1.5, 3.5 | 2.5, 4 | 2.5, 5 | |

The columns have 1%, 2.6%, 1% and 1% of the peers stalled. The last has 60,000 peers that are all 150 ms apart. Each "but" changes quick epochs in one part. "Fences alone" wait for a late first holder to wake.

### Why fences lost

In their best form a holder's promise says "you may answer until this end, once you have all that I have now", and whoever stores a write states the ends that it had promised before.
[`fences.pml`](experiments/fences.pml) shows that reads are then right. It also has counterexamples to three things that the rest of Mosaic rests on:

| today | with fences | the remedy |
| --- | --- | --- |
| One holder is enough after three crash. | It may be the one that was left out, and no clock can tell it. | Sync "this holder may lack writes" at a majority of the voters before saving without it. |
| After a power cut, any three disks of four are enough, though two are old. | Two old disks and the one that was left out have nothing. | The same. |
| The first holder has every write, so its guards judge rightly and its handovers copy whole lists. | A write that went round a late first holder is missing there. | Guards at every holder, a catch-up before each copy, and still an epoch for records and catalogues. |

A synced majority before the write, and another to lift it, is an epoch without the name. Two late holders of one team need a stand-in as well, or the p99 is 4.8 to 7.5 s, and then recovery must know its disk.
With all that, fences save at most 0.2 datagrams in a peer's second and 0.1 s.

### Why not one configuration for a team

It saves the same datagrams as one message for all its ranges does. But moving a range becomes a transaction between two teams, `history`, splits, `recover` and every stored seat change, and networks without teams need the old form too.

## How the build differs from the design

| designed | built | why |
| --- | --- | --- |
| Terms: runs of epochs with the same voters | Each epoch hands on its told time, its latest end and its fence. | It needs no second numbering. |
| Ends 350 ms beyond the next beat, and at most 4 s | 450 ms, and at most 3 s | |
| The first holder skips an edit's first phase. | Both phases run. | One path for all proposers, for 39 datagrams more |
| One rule: late after a patience of 0.5 s | An inquest, with referees | Nothing else tells a judge's bad line, or an overload, from a late holder. |
| A stand-in copies after 20 s. | After 12 s among teams, and at once among few | Waiting left a small network with two copies. |
| Probation doubles from 2 s. | 2, 8, 32 and 64 s, and one step more for a bad line | With 2 s a capped machine flapped, for a p99 of 5.6 s. |

The rules of `tests/models/suspending.pml` are named in the file, each with its counterexample.

## What failed on the way

- **Suspending in an overload made it worse.** With deep queues at a third of the machines, 458 epochs took publishes from 16% to 9%, and searches from 35% to 19%. So queues at two machines stop a verdict.
- That care [delays some verdicts](bugs/a-capped-holder-beside-two-dead-ones.md) that are needed.
- A probe that was 64 bytes short of a full datagram passed a line that lost the batches.
- A new first holder made the witnesses survey the team, for 510 datagrams.

## What remains

| part | expected gain |
| --- | --- |
| Pulls in place of trials: a suspended holder pulls and syncs the recent batches each second, and is taken back once those are on time. | `replication/trials.*`, 110 lines. `dht` has grown by about 200 lines, and was to shrink. |
| A writer sends an overdue parcel itself to the next holder. Today it sends an inquiry. | 0.3 s of the median |
| The first holder forwards a round again in the new epoch. It must not count the old epoch's syncs. | A writer's retry |
| A forward and its reply are that pair's heartbeat. | 1.5 control datagrams under load |
| Four hubs in a zone that close together | See [datagrams](#datagrams). The hubs' hold of a second also rules out a calm p99 of 1 s. |
| Edits for a third suspension, which is still voted on for each range | |

Not run: thousands of wide seeds (about a hundred passed for each landing), `starved.py`, `uneven.py`, and more than 480 real peers.

## The places that assume that every holder has a write

They all rest on one lemma, which is the model's two claims.

> If a write is saved in epoch `e`, then **(a)** every holder that serves in `e` or later has it, and so every later first holder, and **(b)** every read that begins afterwards and is accepted reflects it.

All holders of `e` stored it while they were in `e`. A later server was one of them, or filled after its admission from a whole holder that had left `e`. Any other peer that still answers was dropped, and its end had been told.

| place | needs | why it holds | under fences |
| --- | --- | --- | --- |
| `Finisher::tidy`: a listing's parts are deleted only after its tombstone is saved | No later first holder sees the listing live without its parts. | (a). A returning first holder fills before it leads, and the tombstone outranks its old listing. | Holds only if each new leader first merges two other copies. |
| `object_to_carried`: a carried tombstone waits for the done mark of the listing that overtook it | Once the mark exists, no backup finds the tombstone live. | The mark is written after the listing was saved. A backup reads a confirmed serving holder, which has it by (a). | Breaks: a confirmation shows membership, not completeness. `is_done` in `backup_reader.cpp` too. |
| `is_ahead` in `names.cpp`: a catalogue that is ahead of the record means a lost record | A record that is read after the catalogue has what that has. | The entry is written after the record was saved, so (b) applies to the later read. | Needs a new kind of confirmation. |
| `RepairSteps::save_postings`: the filing is saved before any posting | No later first holder chooses a rival filing. | (a), and the new version outranks the rivals of earlier epochs. A suspended holder's rival is older still. | As the first. |
| `Phase::frozen` in `ending.h` | The plan is final; the copier's list has every posting that is or will be saved; later lookups meet the plan. | (a) for the first. A posting passes the guard of its epoch's first holder, so it came before the plan there, and by (a) later copiers have it. (b) for the last. | Breaks if any holder leads. |

The retirement that follows a copy is safe too. The copy was saved only after the successor's fence was told, and the lookup's hearing began after it knew of the retirement.

## Wider epochs

An era had 65,536 epochs, and a range that reached the next counted as rebuilt by `recover`. At 1% stalled that would have taken 35 days.
The epoch now has 32 bits of a version, and a stored epoch `e` became `256e + 255`. Versions and eras keep their order, and an era lasts 24 years.
A founding starts at epoch 256, since `version_without_record` and a borrowed rank use the low 40 bits.

## Datagrams

These are the design's estimates, for 60,000 peers, 2,000 publishes and 100 removals a second, postings of 101 bytes and datagrams of 1,400.

| a late holder | datagrams | syncs |
| --- | --- | --- |
| suspend: votes and the announcement, and 12 more if it was the first | 24 | 14 |
| the request to a teller; tellings are shared | 2 | |
| take back, and promote | 48 | 28 |
| pulls, with 5 s of writes | about 25 | 3 |
| **in all; at 110 a second, in a peer's second** | **about 100; 0.2** | 45 |

| the control plane, in a peer's second | idle | 1% stalled | most |
| --- | --- | --- | --- |
| heartbeats | 3.15 | 3.2 | 6 |
| gossip, once it is clocked | 0.5 | 0.5 | 1 |
| epochs and tellings | 0.05 | 0.3 | 0.9 |
| **all; the budget is 4 idle and 8 at most** | **3.7** | **4.0** | **7.9** |

| publishes and removals, in a peer's second | today's schedule | gather once, at hubs of 0.35 s | once, for 1 s, in 26 zones of four hubs | bytes alone |
| --- | --- | --- | --- | --- |
| shares, and their replies | 3.5 | 3.5 | 2.0 | 0.7 |
| hubs to first holders | 1.8 | 1.8 | 2.0 | 0.7 |
| forwards | 3.6 | 5.4 | 3.3 | 2.2 |
| records | 2.6 | 2.6 | 2.6 | 2.3 |
| small writes and removals | 0.5 | 0.5 | 0.4 | 0.1 |
| **all; the budget is 8** | **12.0** | **13.8** | **10.3** | **6.0** |

**The budget of 8 is missed.** Four copies of 53 KB, and the way to the hubs, take 6.0 without a single reply. Among 6,000 peers today's schedule measured 17, with its retries.
Gathering once saves time, but **costs datagrams unless the hubs hold for a whole second**, and then a zone needs four hubs that close together, which the shared time allows.
A forward and its reply can also be that pair's heartbeat, which takes 1.5 off the control plane under load. Both rows together are then 12.8, against 12.

## The model

These sizes were checked for the design, which had terms. The suite checks the built form at smaller ones.

| size | states |
| --- | --- |
| 3 peers, 2 copies, 2 epochs, 1 restart on an old disk; the reader leads | 1,430,925 |
| the same, and it does not | 1,427,935 |
| 3 epochs | 25,456,316 |
| 4 epochs, no restart | 23,962,104 |
| 4 peers, 3 copies, 2 epochs, 1 restart | 47,050,329 |
| 5 peers, 3 copies, 2 epochs, no restart | 50,161,343 |

It leaves out seven voters, splits, a voter's replacement by another peer (`dating.pml` has that), rival proposals, and all that only costs time: the patience, the account and hubs.

## Also rejected

| design | gain | why not |
| --- | --- | --- |
| Let a tenth of the postings lag, and let the record stand in | Measured among volunteers: p50 0.76 s, p99 2.6 to 2.8 | The record is no copy of a posting. The simulator failed 13 of 39 seeds, and a complete search could lack a tenth of a new image's postings. |
| The same, with suspension after 1.4 s and no wait for the lease | Measured: 0.73 s, 1.8 | A cut-off holder could hide old postings through a handover. The fence closes exactly that. |
| Three of four, with nothing else | Measured: 1.65 s, 3.85 | The fourth answers without the write. |
| Tellings name the suspended holders, so that nobody waits for an end | The last row of the first table: 0.5 s of the p99, and ends could be long | Each reply to a hearing would carry about 330 names, and juries would have to hand them on. It is the fallback if short ends fail. |
| Read two holders | No lease at all | It doubles the lookups, which are half of the budget. |
| One team-mate's grant | Shorter ends for the same heartbeats | If the grantor is late too, nobody knows what it has promised. |

## The rules in 0.7.0

### Who is late

A holder whose batch, parcel or heartbeat is overdue gets an **inquest** from a fellow holder, the **judge**. The judge sends it a **probe**: a full datagram, to be echoed after a sync.
Unless the echo comes at once, the range's other members probe it too, as **referees**. They wait for 250 ms and two round trips, and at most 500 ms.
An echo does not count while the suspect alone loses datagrams, at four places among its last 32.

| finding | when |
| --- | --- |
| late | The judge has no echo. Nor have half of the referees, or at least two and more than are silent themselves. The suspect has had six times as long as they took to say so. |
| nothing | Among teams, two referees are half a second away, or one and the suspect has a queue. Or two machines have queues, and the suspect has one or a referee is silent. An overload begins so. |
| nothing, for now | Many machines are [graded](grades.md#slow-holders) as lagging. Then it takes two verdicts, or 5 s without any echo if the suspect is graded too. |
| all are late | Most referees are silent. The judge holds no inquest for 2 s, and then needs two verdicts. |

A holder on a [**swamped** machine](starved-hosts.md) needs no inquest. It is graded, and its round trip is 5 s longer than usual among 16 machines, down to 0.25 s among 72 or more.
Its grade must bear that out, unless no other neighbour is late and there is no overload. If over an eighth of the machines have such a queue, all are borne.

Referees are on neither's machine. With only two machines, nothing tells the ends of a bad line apart, so the one with most votes suspends the other. If neither has most, writes wait.

Nobody is suspended where that would not help: while no writes come, or if the others have a like `--max-upload`. Nor is a slow holder
without which the range would have fewer than three, or have them all on [one machine](../docs/peers.md#machines-and-regions), or in one of three regions.

### Edits

Suspending a holder, taking it back and promoting it are **edits**. One message proposes an edit for all of a team's ranges, and each voter syncs once in each phase.
A stall thus costs about 130 datagrams of votes. Whatever changes the voters, or needs a third suspension, is planned and voted on for each range.

### Ending its lease

Nobody waits for the vote, but the first write after it waits until the suspended holder's [lease has ended](juries.md#the-protocol) and the juries have been told. So ends are short:

| an end lies beyond the next heartbeat by | |
| --- | --- |
| 450 ms and two round trips | always |
| more, which fades within half a minute | after the holder has stalled, or has had to ask further voters |
| up to 3 s in all | while there are queues |
| 450 ms and no more | while the holder is itself [graded](starved-hosts.md), unless over an eighth of the machines have queues |

No write waits for a holder that has itself voted for its suspension, or has stopped cleanly.

### While it is suspended

The range goes on with three copies, and neither splits nor moves. If a second holder is suspended, the quickest witness **stands in**: it takes the new writes at once, and becomes a witness again when three serve.
It also copies the range, among teams only after 12 s, or longer in an overload. If it finishes first, it stays.

A silent voter loses its vote after about 20 s, and two lose theirs after 5 s. An outage puts off only the copying, since a vote is cheap to move and more deaths may follow.
But silent voters stay for 45 s if [one region](one-balancer.md#machines-and-regions) would otherwise get the majority, or if only three voters would be left.
Those three decide only all together, so if one of them dies too, it takes a new peer at its address, or [a rebuild](../docs/recovery.md#when-a-range-has-lost-its-quorum).

### Coming back

A suspended holder shows that it keeps up while no write waits for it. Each second it gets a **trial** of batches that it has missed, which it must sync and answer with as many bytes.
Deletions come first, so that a slow holder still loses what users remove. It must be on time for 2 s. A line that has lost or queued replies, and each relapse within a minute, raise that to 8, 32 and 64 s.
For three minutes after its replies have queued, that time counts only from the end of its grade.

On its return it takes the batches that it still lacks from another holder's memory. If those do not reach back far enough, it compares its whole copy.
Among teams a first holder gets its place back, so routes stay right, and a peer tells the network that it is slow only after 8 s.
One that keeps up only now and then is replaced after 15 minutes. A replaced holder gets no new ranges for 2 minutes to an hour, unless no other peer can take them.
