# Juries: reads that are current whichever clocks stop

[Quick suspensions](fences.md) have since replaced `decided_at`: each epoch hands on its told time, its latest end and its fence.

## The problem

A holder answers under a lease, and a frozen machine's clock stands still, so it can believe in a lease that ended long ago.
[Keepers and proofs](reads-without-confirmations.md) mended that only with region labels, and only if few machines froze. Volunteers give no labels, so every lookup was confirmed, at six datagrams each.
Among 6,000 unlabelled peers 0.2 to 2.8% of searches were complete at the full load. Across three regions the median took 0.9 to 1.2 s at a quarter of it.

## The idea

1. A lease has an **end**, which is a number on a time that all peers share.
2. No write is saved without a holder until that holder's end has been **told** to the juries.
3. A search **hears** the juries beside its lookups, and accepts each answer whose end is later than anything told.

Clocks only choose the numbers. If they stop or leap, searches or writes wait, and no answer is wrong.

## The protocol

Names in capitals are rules of the models, and `tests/models/check breaks MODEL -DBROKEN=RULE` finds each one's counterexample. The **lease** is 3 s.

### State

| where | name | meaning | on disk |
| --- | --- | --- | --- |
| peer | shared time | Runs with its clock, and moves forward to any time in a member's datagram, a configuration or a telling. It starts from the latest `decided_at` of its seats | no |
| peer | horizon | It promises no end and takes no told time beyond this. It never falls. When under 5 minutes are left, the peer syncs one that is 10 minutes ahead, and uses it after the sync | **yes** |
| peer | told | The latest time that it has taken as a juror | no |
| peer | known told | The latest time whose telling it knows to be complete | no |
| voter, for each holder in an epoch | promised end | The latest end that it has stated | no |
| holder, for each admission | end | The latest end that a majority of one epoch's voters have each stated | no |
| configuration | `decided_at` | No jury of an earlier epoch was told a later time, and no lease from one ends over a lease later | with it |
| configuration | `fence` | Saves nothing until this is told. Zero for nothing | with it |

The horizon costs one sync in 5 minutes. A lease, a hearing and a telling sync nothing else.

### Ends (`dating.pml`)

The lease by the holder's own clock stays as it is, and still decides whether the holder answers. Each promise now also states an end.

- A voter that grants a promise raises the promised end to its shared time when the asking was heard, plus a lease, but not beyond its horizon. It states that end beside its verdict. For a listener, the asking is the stamped reply.
- A voter that has accepted a successor goes on granting as before, but **raises no end** in that epoch.
- A vote in the second phase states a time. If the configuration names this run, that is its shared time, and at least its told time and the ends promised to holders whose leases the proposal ends. Otherwise it is the horizon **with which this run started**. The present one would do, but after a power cut each epoch would then leap another 10 minutes.
- The proposer that sees the quorum sets `decided_at` in the configurations that it announces. It is the latest of:
  - the present `decided_at`, plus a lease if the proposal ends a lease;
  - the times of the assenting runs that the configuration names;
  - the times of the other assents, unless the named runs that assented meet every majority.
- If the proposal ends a lease (`leases_ended_by`), it sets `fence` to the same. Otherwise the fence is the present one, or zero if the proposer knows that to be told. A holder that resigned or stopped cleanly needs none.

Those two fields are no part of the value that Paxos decides. Two proposers may announce one epoch with different times, and either is right, so **comparing configurations must ignore them**. Both halves of a split get both.

| rule | without it |
| --- | --- |
| END_OF_A_MAJORITY | The one voter that stated the latest end takes no part in the drop. |
| ENDS_OF_ONE_EPOCH | An old voter and a new one make a majority of neither epoch. |
| RESTARTED_DATE_NOTHING | A voter accepts the drop, loses its disk, and promises again. |
| ACCEPTED_DATE_NOTHING | Voters accept an epoch that replaces one of them, and go on promising. The one that would remember is replaced, and the other loses its disk. |
| ENDS_WITHIN_THE_HORIZON, HORIZONS_COVER_RESTARTS | All voters restart, their time falls back, and the drop's fence is before the frozen holder's end. |
| VOTES_COVER_PROMISES, DROPS_PASS_EARLIER_EPOCHS | The holder keeps the end of one epoch, and the next epoch's voters, who promised nothing, drop it. |
| DROPS_PASS_PROMISES | A voter whose clock stood still states a time before its own promise's end. |

### Juries (`juries.pml`)

A **jury** is the voters of the range that has one of 192 fixed keys: key `j` is the middle of the `j`-th of 192 equal parts of the ring. **Panel** `p` is the juries `p`, `p + 64` and `p + 128`.
A telling takes **one jury of each of the 64 panels**, and a hearing **all three juries of any one panel**.

One method serves both. A **summons** lists juries, each with the epoch whose voters the sender knows, and may have a time to tell. It has the priority of a lookup, and is never sent again by the transport.
For each jury the reply has a verdict, the epoch and the number of voters, and the voters themselves if the epoch differs. It also has one time: the latest of the peer's told time and those juries' `decided_at`.

- A peer is a juror if its configuration of that key is not outdated, names this very run as a voter, and its store is not closed.
- If it has accepted a successor, it **takes no telling**. It is heard only if every majority of the successor's voters meets every majority of the present ones, as in `stands_by`.
- It takes a told time only within its horizon. If need be it syncs a later one first.
- A jury has answered once a majority of the voters **of one epoch and rebuild** have, counted by run. An answer from an earlier epoch than the poller's route shows is not counted.
- A hearing's result is the latest time in the replies. **The asker's own clock takes no part.**
- A guest may hear. Its tellings, its requests to tellers and the time in its datagrams are ignored.

| rule | without it |
| --- | --- |
| TOLD_BY_A_MAJORITY, HEARD_BY_A_MAJORITY, COUNT_ONE_EPOCH | The two sets of jurors miss each other. |
| RESTARTED_ARE_NO_JURORS | A juror is told, restarts and is heard. |
| ACCEPTED_ARE_NOT_TOLD | Jurors vote, are then told, and are replaced. |
| HEARD_WHILE_MAJORITIES_MEET | The new voters are told, and old ones that have not heard of them are heard. |
| VOTES_STATE_THE_TIME, EPOCHS_KEEP_THE_TIME | New jurors start from nothing. |
| TOLD_WITHIN_THE_HORIZON, HORIZONS_STAND_IN | All jurors restart. |

### Tellings

A first holder counts a round as saved only once its known told time has reached the range's fence. That covers every kind of write. It asks when the first write waits, beside the forwards, and one request for a slot serves all its ranges.

Tellings are shared by **slots** of 250 ms of shared time. The **teller** of slot `s` is the first holder of jury `73 s mod 192` by the asker's directory, or the next holder if the asker knows that one to be silent.

1. A peer that needs time `t` told asks the teller of the slot that contains `t`, or of the present slot if that is later. It may ask before `t` has come.
2. The teller replies at once if it knows `t` to be told. Otherwise it waits until its **settled time** has reached the slot's end, tells that end, and replies to all who asked. It begins at most one telling in a slot's length, and refuses a slot that is over a lease and a second ahead.
3. It summons one jury of each panel: the one with the fewest voters that it is not summoning already. It asks six voters, or the route's four holders if it does not know them. For a panel that is late it then asks all voters of all three, once. If that fails too, it replies that it failed.
4. An asker whose teller fails, or is a second late, asks the teller of the slot that is then present. The account pays for that, after a pause that grows from 50 ms.

The settled time is the peer's clock plus the offset that its shared time had 3 s ago. So after a leap the holders renew their leases on the new time before it is told.
Any peer may tell any time, and it does no harm if two believe that they have one slot. Slots only bound the cost: **four tellings a second in the whole network**, however many holders are late.

### Searches (`hearing.pml`)

- A hearing serves the requests that had begun before its first summons was sent. So one is started as soon as a request's head has come, but a peer's hearings start at least a sixteenth of a round trip apart.
- As with proofs, a lookup that follows a handover needs a hearing that began after the asker knew of it, unless the old word answered from its whole list.
- A holder reads its end **before** it looks, and states the earliest of a message's ranges. It answers only if it is still whole in the same admission afterwards. It confirms nothing unasked.
- The asker accepts an answer whose end is later than the hearing's result.
- It keeps to one panel, chosen by its id, and asks six of each jury's seven voters: all but the slowest. It needs four. It hears once when it becomes ready, to learn the voters and time them.

**Nothing is free after that.** The account pays for each of these, and what it cannot pay for makes the answer `partial`, or `busy` if nothing was heard.

| if | then |
| --- | --- |
| a jury's replies differ in their epochs | Summon it again at once. In a small network every restart changes all juries together. |
| the hearing is late | Summon a second panel, whose holders the directory shows up, and the voters that were left out. Keep the panel that answers first, and forget the voters of a jury that gave no reply. |
| an end is too early | Ask another holder, or have this one recheck by a confirmation, at 8 datagrams. |
| no panel answers | Recheck, at 8 datagrams for each holder. A small network can afford that. |

| rule | without it |
| --- | --- |
| WRITES_AWAIT_THE_TELLING, TELLER_HAS_REACHED_THE_FENCE | The write is acknowledged while the juries still pass the lease. |
| EVERY_PANEL_IS_TOLD, EVERY_JURY_IS_HEARD | The asker misses the jury that was told. |
| HEARD_AFTER_THE_START | A hearing from before the write serves a search from after it. |
| HEARD_AFTER_A_HANDOVER, ONLY_A_WHOLE_LIST | Old postings move to a range that has dropped the holder since the hearing. |
| RECHECK_CONFIRMS, RECHECK_OF_THE_SAME_ADMISSION | The holder answered while it was dropped, and is back when it is asked again. |

### `recover` (`hearing.pml`)

- Each `MusterReply` states the later of the peer's horizon and its shared time. The latest of those is the `decided_at` and the `fence` of every rebuilt range.
- Before it rebuilds anything, the recovery tells that time to **every** jury that is not stuck. It waits 3 s first, as a teller would. After 3 s more it goes on without those that have not answered, which only widens what remains below.

| rule | without it |
| --- | --- |
| RECOVERY_PASSES_HORIZONS | The one jury of a panel that was told is lost, and its successor starts from a lower time. |
| RECOVERY_TELLS_EVERY_JURY | The jury's old voters thaw together with a dropped holder. Only the new ones were told, and an asker hears the old. |
| ROUTES_OVERRULE_JURORS | The old voters swallow a later telling, or are heard in place of the new. |

**What remains.** An answer can be stale if an overruled jury's majority lives and has not heard of the recovery, a poller lacks the rebuilt route, *and* a holder that got its lease after the recovery has been dropped and frozen since.
It can also if all three juries of a panel were overruled alive. Both end when the overruled hear of it, as does their serving their own ranges.
Three ways to close that too were thought through: a list of overruled juries that votes hand on, an era in the time's high bits, and never using a panel again. Each leaves panels dead for good after a recovery that stops halfway.

[A holder that has lost its voters](through-a-cut.md) is a separate step.

### Confirmations

Reads other than searches, and rechecks, are confirmed. After the question has come, the holder asks a majority of the range's voters whether they have accepted an epoch that drops it. No clock takes part.
It asks the quickest, in one message each for all the questions that are waiting, and more if those are late. A voter's answer also serves all earlier questions. After about a second it declines.

### The price

A telling fails while all three juries of some panel lack a majority. No range that has dropped a holder then saves anything, until the cut heals or `recover` runs. Publishes fail in such a loss anyway, but removals in the surviving ranges did not.
It cannot be helped: that panel may be alive on the other side, and pass the dropped holder's lease there. With up to three crashes it never happens. These chances are **simulated**, for voters drawn at random:

| peers, and how many are lost at once | 8, 4 | 12, 4 | 12, 5 | 12, 6 | 32, 8 | 120, 24 | 120, 40 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| ranges without a quorum | 50% | 7% | 25% | 50% | 5% | 3% | 17% |
| tellings fail | 75% | 1% | 32% | 94% | 1% | 0.5% | 28% |

Small networks could have 8 panels of 24 juries, which took each of those to 0%. Each end would then have to say which panels it is good for, and a hearing would ask up to every peer. We left that out.

## The cost

All **calculated**, for 5,000 searches a second among 60,000 peers, with seven voters that fail independently.

| a hearing takes, and asks | datagrams | in a peer's second | a juror's requests a second | late if 1%, 10% of peers are | tellings fail if 10%, 20%, 30% are cut off |
| --- | --- | --- | --- | --- | --- |
| the prototype: 4 of 5 juries, 5 voters each | 50 | 4.2 | 70 | 0.001%, 5.6% | 0%, 0.03%, 6% |
| **3 of 3, 6 voters each** | **36** | **3.0** | **67** | 0.006%, 4.7% | 0.0001%, 0.24%, 12% |
| 3 of 3, 5 each | 30 | 2.5 | 56 | 0.3%, 23% | the same |
| 2 of 2, 7 each | 28 | 2.3 | 78 | 0%, 0.5% | 0.05%, 7%, 64% |
| 2 of 3, 5 each | 30 | 2.5 | 56 | 0%, 1.9% | 0.14%, 19%, 94% |
| 1 jury, 7 | 14 | 1.2 | 78 | 0%, 0.3% | 16%, 89%, 100% |

That leaves 2.0 of the budget of 5 for records, which is 12 a search once they rest on hearings too. Asking five saves 0.5 once askers know the slow ones beforehand.
A telling is at most 768 datagrams, so all tellings together are at most 0.05 in a peer's second, and 4 requests a second at a juror. In a small network one is at most a message for each peer.

| thought of | why not |
| --- | --- |
| Askers share hearings through a near relay | A peer searches once in 12 s, so only a relay could share them. It adds a near round trip to the far one, and a slow relay to the tail. |
| Jurors ride on lookups | 110 holders of 60,000 include no juror. An exact set that they always meet is most of the network. |
| Hear three of seven voters, and tell five | Three old voters can miss the epoch that replaced them. |
| A counter in place of the time | It needs no clock at all, but an idle network would have to spread each step before the next. |
| Jurors answer with their clocks, as in the prototype | Every leap then ends all leases at once, and every answer needs 250 ms of lease to spare. |
| Each dropper tells, and datagrams carry the latest telling | All who need one in the half second that the news takes tell too. With 100 late holders a second that is 50 tellings for one. |
| One teller | 1,500 datagrams a second from one volunteer, on whom all writes depend. |
| A restarted peer starts from its horizon | The time would leap at every restart, which is every second at full size. |

## The models

Each assumes what the others show, as [the earlier ones](models.md) do.

| model | size | states |
| --- | --- | --- |
| `juries` | 3 voters and a newcomer, 1 old disk at a time | 496,240 |
| | 4 voters | 5,970,788 |
| | 3 voters, and two changes of them | 60,379,438 |
| | 3 voters, and an epoch that keeps them first | 5,359,953 |
| `dating` | 3 voters and a newcomer, 1 old disk at a time, two epochs | 1,298,822 |
| | 5 voters, 2 old disks | 95,694,798 |
| `hearing` | 2 panels of 2 juries, 1 recovery | 1,986,948 |

They leave out seven voters, splits, the quorums of clean stops and unsaved votes, and the code. For those quorums the argument is Paxos's own: each meets every majority in a disk that is not old, and that disk has the horizon.
ACCEPTED_DATE_NOTHING was not in the prototype. `succeeding.pml` lets an accepted voter go on promising, which is right for waits but loses a number with two old disks.

## The prototype

Measured on ad6085a2, with real peers on a busy computer. No answer was wrong.

| 120 peers, three regions 150 ms apart | p50, ms | p99, ms | datagrams a search |
| --- | --- | --- | --- |
| keepers, no labels | 481 to 486 | 610 to 695 | 301 to 322 |
| keepers, true labels | 209, 211 | 225, 230 | 122 |
| juries, no labels | 181 | 305 to 308 | 149 |
| juries and learned regions | 153 | 156 to 158 | 141 to 145 |
| the same, with records confirmed | 213, 211 | 243, 235 | 169 |
| the same, with juries asked through their holders | 179 | 183, 187 | 133 |

On one site, 480 unlabelled peers went from a p99 of 99 to 120 ms to 14 to 20, and from 76 to 83 datagrams in a peer's second to 34 to 37.
With a tenth cut off, 24 to 59% of searches were complete in the first 5 s with keepers, 44 to 52% with juries, and 96 to 100% with extensions.
Among 6,000 overloaded peers it was worse than labelled keepers: its free fallback to confirmations took 66 to 71 datagrams in a peer's second, and hearings and tellings 7 to 20 more.

It had tried and rejected: a publish's own teams or random clocks as evidence (a tiny image touches few teams, and a handover none), sampled peers (they must agree on the population),
one committee's tick, confirmations on heartbeats (they are older than the question), copysets, and telling all but three of 256 juries (one lost range stopped a small network's writes).

Of its code, the counting by epoch, the merging of summonses to one peer, and the stages and rechecks of a proof were kept.
Its holders computed their ends from a memory of the time's leaps, and each adopter of an epoch read the fence off its own clock, which a restart loses.

## What building it changed

| the design said | the code does | why |
| --- | --- | --- |
| A voter keeps the promised end for each holder. | It keeps none. | It still waits out its promise by its own clock, which takes its shared time past the end. [Quick suspensions](fences.md) will need the field. |
| A search whose proof fails is repeated. | It is `partial`, without the results whose records are in doubt. | An old lookup can only miss images. The repeat was a free fallback to confirmations. |
| The account pays for a late hearing. | Only down to its last third. After a failure, from the small purse. | With no panel in reach, five searches emptied the account, and none could pay for its rechecks. |
| The next slot has another teller. | An asker also skips a teller whose answer is overdue. | In a small network one peer leads many juries. Its death cost up to 4 s. |
| A recovery takes the horizons of all peers. | One that calls only the neighbours also hears a panel, or else calls everybody. | The design had overlooked that a large network's recovery musters only some. |
| A horizon never falls, and counts in full. | A clean stop takes it back to a lease ahead. It counts a lease less unless the epoch ends one, and tellings stay a lease below it. | Waves of restarts need restarted voters. With horizons that made the time leap, only 94.9% of one kind of request succeeded. |
| A teller waits for a leap to spread. | Not below 96 peers. | It would put off the first writes after a power cut, and such a network can afford rechecks. |
| A summons names the epoch that its sender knows. | It has a digest of the voters, and the juries of one range share a reply. | Each suspension would have had the voters listed again, 64 times in a reply. |

A recheck or a further summons that succeeds while nothing queues is paid back. So a cut that hides every panel leaves a small network's searches complete, and an overload does not.
A search that needs over 24 rechecks at once is `partial` in any case.

## From the first build to the product

The first build confirmed records, and learned no regions. Unlabelled peers in three regions 150 ms apart then had a p50 of 329 ms and a p99 of 460, where 0.6.0 has 481 and 610. Six stress and outage tests failed with it.
We guessed at a teller on a thin line, and at hearings whose three juries must all be on time. Both guesses were wrong. Each change below was measured alone, in the simulator.

| change | why | gain |
| --- | --- | --- |
| Records rest on the hearing | A search then confirms nothing, and has one kind of read. `--always-confirm` goes. | The calm p99 among 120 peers fell from 75 to 52 ms. On 24 machines confirmations had been 5 to 7 datagrams of a peer's second. |
| A message of several datagrams is finished, though its call is hedged | Confirmations had spread the records' replies by chance. Without them all came at once, and [overran short buffers](short-buffers.md). | 75% of the usual searches complete on such lines, then 100%. |
| A queue on the own line shuts the door only after 0.5 s | A search's last replies are those of slow peers, so the last seven ages were a biased sample. Healthy peers refused searches beside one capped machine. | Refusals in 0 of 5 seeds. Subtracting the queue that the senders report failed, since a datagram that has queued reports an old one. Waiting 1 s was too slow for a real queue. |
| Late jurors are replaced only when a search waits for them | Under three times the load, hearings had grown from 3 to 26 datagrams of a peer's second, mostly for searches that were late anyway. | Not measured alone. |
| But no later than 0.3 s after the first read | The first form was wrong. A search whose reads took all its time had none left for that or for rechecks, and was `busy`. | With one team of 16 peers dead, 7 of 20 seeds passed, and now all. That also needed a second panel to be paid for like a hedge. |
| A hearing that puts over four answers in doubt is repeated at another panel, and a vote states what the juror was told, not its clock | After a power cut the time leaps, and a jury whose epoch ended just then passed that on before the leases had followed. | The first part alone took four restarted voters among 150 peers from 95.6% of searches complete to over 97%. |
| Up to 32 peers repeat a doubtful search once, with confirmations, from the account's small purse | While 12 real peers restarted one by one, every jury and many holders were unseated together. A confirmed read had gone to another holder then, but a doubt was final. | 2 of 4 runs had failed, with 2 of 1,700 searches each, and then 0 of 6. It also mends the first search after a founding, which had been `partial` and empty in 2 of 3 networks, and then in 0 of 30. Holders without a dated end are the likely cause of both. |

Another model then [failed to break it](breaking-the-juries.md) on real peers.

[Writes that do not wait for a late holder](fences.md) build on the ends, and on the call that waits until a time is told.
