# Writes that do not wait for a late holder

This is a design with its model. **It is not built,** and its times and datagrams are estimates.

## The problem

A publish waits for all four holders of about 290 teams, so among volunteers some holder is always late. With 1% of 480 real peers stopped for 1 to 10 s, publishes took 2.4 s (p99 5.3), and with 2.6% they took 3.8 s (7.2) and 88.5% were saved.
Each late holder waits out a lease of 3 s, and is then voted out and in again for each of its 8.7 ranges, for about 1,500 datagrams. An overload of 60,160 peers logged 353,000 suspensions.

Promise 1 stands: every posting is synced in its list on three live peers before the acknowledgement, and an answered lookup has every acknowledged one.

## The choice: quick epochs behind a fence

We set out to build **fences**: save at any three of four holders, with no vote, once the fourth's grant has ended. They lost to a plainer design.

> A late holder is suspended **at once, for all the team's ranges in one message**. Nobody waits for its lease. The first write after that waits until the lease's end has been [told to the juries](juries.md), and ends are short.

So a late holder still costs epochs, but about 100 datagrams for them. The reason is that **both designs wait for the same thing**, the late holder's end and a telling. A vote fits inside that wait.

Publish p50 and p99 in seconds, from [`late_holders.py`](experiments/late_holders.py). It has no queues or loss, and its first row is 8 to 21% below what was measured.

| design | `volunteers.py` | `--scale 2.6` | 60,000 peers | far apart |
| --- | --- | --- | --- | --- |
| today | 2.2, 4.9 | 3.0, 6.2 | 3.2, 5.7 | 4.8, 7.6 |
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

## The protocol

It builds on [juries](juries.md). Names in capitals are rules of `tests/models/suspending.pml`.

### Terms

A **term** is a run of epochs whose voters are the same runs. `Config::term` is its first epoch. Suspending, standing in, returning and promoting all stay within one.
**Promises, confirmations and juries count by term, not by epoch,** so those epochs interrupt no read. Having accepted a successor stops a juror only if it changes the term.

| where | state | on disk |
| --- | --- | --- |
| configuration | `term`; `promised_until`, the latest end of earlier terms; `fence` and `decided_at`, as for juries | with it |
| voter, for each holder's admission in a term | the promised end | no; the horizon covers it |
| holder, for its admission | the latest end that a majority of one term's voters have each stated | no |
| member | `suspensions`, as today | with it |

### Ends replace the lease by the clock

- A heartbeat claims ranges by term and admission. A voter that agrees on both states an end, unless it has accepted a successor that drops the holder or changes the term.
- The holder says how far ahead it wants ends: a beat, plus 350 ms, plus two round trips, plus twice its heartbeats' recent lateness, and at most 4 s. So a holder behind a queue asks for more.
- **No voter waits for a promise to run out.** It accepts at once, and its vote states the end that it has promised each dropped holder. For a new term it states the latest of all. A restarted voter states the horizon with which it started.
- A holder that has accepted its own drop answers nothing, and its vote says so. It needs no fence. Nor does one that stopped cleanly, or that was only filling.
- For any other, the fence rises to the latest end that it can have, and at least to `promised_until`. With a majority of unrestarted votes, that is the end that **a majority may have promised, if each voter that has not answered promised all**. Otherwise it is the latest in any vote.
- The proposer waits up to one more round trip for the last votes, since they lower the fence. The fence may lie in the future, so it is no longer `decided_at`.
- A holder answers while it is whole and its end is under 3 s past. The asker judges by its hearing. It may hedge at once if the end is before its own time.

A promise that is sent unasked, as to a listener, can come up to a beat after the holder has stalled. So each holder must **ask** at least one other: the first calls the three, and those call each other in a ring.
That is still six calls a second for a team. The fence then follows the asked promise, which is worth 0.3 to 0.7 s of the median.

| rule | without it |
| --- | --- |
| SAVES_AWAIT_THE_FENCE | The write is acknowledged while hearings still pass the suspended holder's end. |
| FENCE_IS_KEPT | No write comes in the epoch of the drop, and the next epoch saves one at once. |
| SILENT_MAY_HAVE_PROMISED | One voter of the drop promised, and so did one that took no part. |
| PROMISES_OUTLAST_EPOCHS | Voters forget their promises at an epoch that keeps the holder, and then drop it. |
| DROPPERS_PROMISE_NOTHING | A voter promises after its vote. |
| PROMISES_NAME_THE_ADMISSION | The holder has been suspended and taken back as a filler. It knows of neither, and takes a filler's promise. |
| ENDS_OF_ONE_TERM, TERMS_HAND_ON_THEIR_ENDS | A restarted voter is renamed, and its promise is lost. |
| VOTING_FOR_ITS_DROP_RESIGNS | The holder votes, is given no fence, and answers on. |
| RETURNERS_FILL_FIRST | It catches up, misses one more write, and serves. |
| SAVED_IN_ONE_EPOCH | The old first holder's write is completed after a new one has begun to judge without it. |

### One message for a team

Each range keeps its own Paxos. A proposal may now carry an **edit** and a list of ranges with their epochs, in place of two configurations of about 600 bytes for each.
The edits are: suspend a run, with or without a stand-in; take it back as a filler; and promote it. Applying one is a pure function of the configuration.
A voter applies it to each listed range that it has in that epoch, **syncs once**, and answers for each. The announcement has the same form, with the times. A member that is behind is taught as today.

An edit needs no survey. The first holder also skips the first phase, once in each epoch, with a ballot below all others. Both count only unrestarted voters. If those are no majority, today's path runs.

### Who is late

There is one rule. **A holder is late if something has waited for it for the patience,** which is 0.5 s, or four times what the other holders took if that is longer. Nothing is proposed unless a write is waiting.

| late | who acts | edit |
| --- | --- | --- |
| another holder has left a batch or a heartbeat unanswered, and no detour reaches it | the first holder | Suspend it. |
| the first holder's own sync | the first holder | Suspend itself. |
| the first holder has left a parcel unanswered | the next serving holder, or the one after it a patience later | Suspend it. |
| a second holder of the team | the same | Suspend it, and let the quickest witness stand in. |
| three or more | nobody, until they are silent for as long as today | |

- A **stand-in** is a filling holder that waits 20 s before it copies anything. It stores and syncs new writes in their lists, so it is one of the three, and `history` lists it. It becomes a witness again when three serve. The floor of two machines applies to it. A witness that has a stale copy to erase is not chosen, or the erasing would take acknowledged writes.
- A writer whose parcel is overdue sends **the parcel itself** to the range's next holder, in place of today's inquiry. That holder passes it to whoever leads, now or after its own proposal.
- The first holder forwards a round again in the new epoch, unless it is `only_in_epoch`. It must not count the old epoch's syncs: the returner's catch-up goes by the epoch of a batch.
- A sender whose **hub** has not answered a patience after its usual time sends the share to the zone's one reserve, which collects for a quarter of the hold. A hub that is itself waiting says so by then.
- Routes do not change, and nothing is gossiped. So a first holder **gets its place back** when it is promoted. Otherwise over a quarter of all routes would name the wrong one, at 1% stalled and 3 minutes until gossip.

The account pays for each proposal, second parcel and second share. A team may suspend three times at once, and then once in 30 s. Beyond that its writes wait.

### Coming back

A suspended holder pulls the recent batches from a serving one, deletions first, and syncs them. It does so again each second. Once the pulls have each ended within the patience for 2 s, it asks the first holder to take it back.
That time doubles with each of its `suspensions`, up to 64 s. So catching up is its trial, and tries its line, its datagrams' size and its disk.
One edit makes it a filler, it pulls the rest, and another promotes it. If the recent batches do not reach back, it compares its copy. One that stays out is replaced as today.

### Crashes and old disks

Nothing changes here, which is the design's main merit. A write is still saved at **every holder of one epoch**, and those are at least three.
`filling.pml` already has suspensions, returns, fillers that never fill, restarts and old disks. It assumes only that a dropped holder answers nothing that matters, and `suspending.pml` now shows that in place of `leases.pml`.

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

**Two things must change.**

1. `Dht::is_current` trusts the lease by the clock, which goes. Its six callers, in `recovery_repair.cpp`, `repair_jobs.cpp`, `backup_reader.cpp` and `deputy.cpp`, must `confirm` instead.
2. **Epochs need more bits.** An era has 65,536 epochs, and a range that reaches the next counts as rebuilt by `recover`. At 1% stalled a team has three epochs in 137 s, so that takes **35 days**. By the same arithmetic today's suspensions take about 45.
   Give the epoch 32 bits of a version and the ticket 32, and multiply each stored epoch by 256. Versions and eras keep their values, and an era then lasts 24 years.
   A founding must start at epoch 256, since `version_without_record` and a borrowed rank use the low 40 bits.

## Datagrams

Calculated for 60,000 peers, 2,000 publishes and 100 removals a second, postings of 101 bytes and datagrams of 1,400.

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

## Build order

Juries come first, with records on hearings or confirmations. Each step can land alone.

| step | files | gains |
| --- | --- | --- |
| 1. Wider epochs, with the migration | `entry.h`, `era.h`, `replicas.cpp`, `route_table.cpp` | no false era |
| 2. Terms; `confirm` for `is_current` | `config.*`, `replica.*`, `leases.cpp`, `confirmer.cpp`, the juror | epochs interrupt no read |
| 3. No waiting for promises; short ends; the ring of calls | `acceptor.cpp`, `proposer.cpp`, `replica.*`, `leases.cpp` | most of the time: see "ends of 3 s" |
| 4. Edits | a new `consensus/edit.*`, `acceptor.cpp`, `proposer.cpp`, `replicas.cpp` | 1,500 datagrams to 100 |
| 5. The one rule, and pulls | `replicator.cpp`, `filler.cpp`, `plan.cpp`, `situation.cpp` | the deletions below |
| 6. Stand-ins | `edit.*`, `filler.cpp` | the p99, from 7 s and more |
| 7. Parcels to the next holder; the reserve hub | `detours.cpp`, `writer.cpp`, `hubs.cpp` | 0.3 s and 0.4 s of the median |

Step 3 must not land without step 4 among teams, or suspensions come sooner at today's price.

| deleted | lines |
| --- | --- |
| `consensus/resignations.*` | 124 |
| `replication/trials.*` | 110 |
| `liveness/probes.*`, with `Race`, but for seeking a witness | about 250 |
| strikes and the panel, in `liveness/verdict.*`, `neighbours.*` and `leases.cpp` | about 400 |
| `withhold_leases`, `wait_ms`, promises by the clock and listeners' stamps, in `replica.*`, `acceptor.cpp`, `proposer.cpp` and `leases.cpp` | about 120 |
| the slowness block of `timing.h`, the slow flag, methods 14 and 16, and `leases.pml` | |

About 450 lines are new.

## The model

| size | states |
| --- | --- |
| 3 peers, 2 copies, 2 epochs, 1 restart on an old disk; the reader leads | 1,430,925 |
| the same, and it does not | 1,427,935 |
| 3 epochs | 25,456,316 |
| 4 epochs, no restart | 23,962,104 |
| 4 peers, 3 copies, 2 epochs, 1 restart | 47,050,329 |
| 5 peers, 3 copies, 2 epochs, no restart | 50,161,343 |

It leaves out seven voters, splits, a voter's replacement by another peer (`dating.pml` has that), rival proposals, and all that only costs time: the patience, the account and hubs.

## Doubts

- **Short ends are the risk.** A holder whose heartbeat is 350 ms late has its answers rejected until the next. The first spike on a quiet line does that, before the holder asks for more. Try it on `starved.py` at step 3.
- The patience may suspend too often on machines whose hosts steal half their time. The account bounds that, and a patience of 1 s costs 0.3 to 0.5 s of the median.
- A first holder on a bad line may suspend two good holders before its own parcels are late. That costs time, and stops at the account.

## Also rejected

| design | gain | why not |
| --- | --- | --- |
| Let a tenth of the postings lag, and let the record stand in | Measured among volunteers: p50 0.76 s, p99 2.6 to 2.8 | The record is no copy of a posting. The simulator failed 13 of 39 seeds, and a complete search could lack a tenth of a new image's postings. |
| The same, with suspension after 1.4 s and no wait for the lease | Measured: 0.73 s, 1.8 | A cut-off holder could hide old postings through a handover. The fence closes exactly that. |
| Three of four, with nothing else | Measured: 1.65 s, 3.85 | The fourth answers without the write. |
| Tellings name the suspended holders, so that nobody waits for an end | The last row of the first table: 0.5 s of the p99, and ends could be long | Each reply to a hearing would carry about 330 names, and juries would have to hand them on. It is the fallback if short ends fail. |
| Read two holders | No lease at all | It doubles the lookups, which are half of the budget. |
| One team-mate's grant | Shorter ends for the same heartbeats | If the grantor is late too, nobody knows what it has promised. |
