# Slow is not dead, and overload must end by itself

This follows [overload-collapse.md](overload-collapse.md). Every figure is from one run. The real peers ran on a few cores of a busy
machine with a shared disk, so trust only large differences. "Before" is `9b3c8a0`.

## The problems, and how we knew

| what we did | what happened before |
| --- | --- |
| killed a peer in the simulator while every round trip took 800 ms | It was never replaced. Surveys and offers gave up after 500 ms, plus a congestion that ages away on a path that stays slow. |
| founded 600 simulated peers on machines that stall for up to 5 s (`network_scale crowded 600`) | 3,453 epochs in the first 30 s and 1,885 in the next, for 1,024 ranges. Nobody had died. |
| gave 600 real peers on two cores 320 publishes at once | **None was acknowledged in 148 s**, and the cores were still saturated 160 s after the load had ended. The door refused 146 of 3,420. |

The last had two causes, by our reading of the counters and the code. A heartbeat was given up after 2 s and then gave no sample,
so the worst overload read as calm. And first holders finish the publishes that miss their deadline, eight at a time each,
without passing any door. Those were late too, and were tried again.

## What we changed

| change | why this way |
| --- | --- |
| A heartbeat listens for 8 s, but is resent for only 2 | Counting a timeout as a sample would let a dead neighbour slow its own replacement. Only a live one answers late. |
| The quickest round trip is at most the transport's | That leaves out waits for a core, so a network that is saturated from its first second still sees them. |
| It ages by the clock, and not for each heartbeat | A witness is asked every 10 s, so its figure took ten times as long to follow a longer path. |
| Congestion is that of the middling neighbour | The slowest reply of a round always came last, so one slow peer closed all its mates' doors. |
| Surveys and offers wait for twice the slowest recent round trip | At first we fed it the heartbeats' own times. After one peer had been paused for 5 s, surveys would have waited 10 s for the dead. |
| A heartbeat of over 500 ms lengthens the silence that counts as death, and fades in a minute | Between two stalls the smoothed delay is zero. |
| A new network doubts for 8 ms for each founder | The first stall cannot be told from a death by any measurement. |
| Background writes take turns under congestion | Whole writes wait, and not their parcels, because half a write is wasted. |
| A peer that holds nothing goes by the congestion that holders report | It asks one for its load every 3 s anyway. Clients now do too. |

| | before | after |
| --- | --- | --- |
| the founding: epochs in the first and second 30 s | 3,453; 1,885 | 373; 125 |
| the same: datagrams in a peer's second | 97; 102 | 36; 29 |
| the real peers: 1,500 publishes, 320 at once | none acknowledged | all in 46 s, and calm afterwards |
| the same: 600 publishes, 64 at once, from a single word | 12 s, and then about 30 s of catching up | 31 s |

We changed these together. The "after" of the founding includes the [gossip budget](gossip-budget.md): without that it was 1,073 and 102.
In the one log that we read, the drops began as the founding's doubt ended. For 600 peers it lasts 4 s. For 60,000 it lasts 3 minutes,
which we have not run.

### What went wrong

- We wanted every founding to doubt for at least 20 s, and an earlier version with 10 s had 298 epochs for those 1,073. But two machines may be lost 5 s
  after a founding of 480 peers, and a test rightly wants writes back in 5 s. So the time grows with the size alone.
- That test also caught a recruit taking a range's first epoch for a founding, long after it. At full size that would have delayed repairs by 30 s.

## Too many writes at once

Below 96 peers congestion is not measured, and every publish needs the slowest first holder. We ran 24 real peers on two cores, and
stopped one of them for 200 ms in every 220.

| publishes acknowledged a second | 200 in flight | 1,500 in flight |
| --- | --- | --- |
| with the changes above | 75, p99 6.9 s | 3,000 did not finish in about 95 s |
| and a window for each destination | 123, p99 3.1 s | the same, in about 105 s |
| and fewer let in after a slow one | 106, p99 4.0 s | 47 |

We had expected the window to be the cure. It stops a backlog from overflowing the receiver's queues. But 1,500 publishes at 120 a
second wait 12 s wherever they wait, and their deadline is 10 s. Only the door can help with that. Goodput still halves: the first
wave is let in before anything is known, times out, and is then done twice.

Merging the waiting parcels for one holder would make a backlog cheaper to serve. It was not built: a guard refuses by key, so one
publish's refusal would strike another's entries.

## Three regions

6,000 peers in three regions 150 ms apart had a publish p99 of 6.1 s, and 2% were not acknowledged. **We did not reproduce that.**

| p99, and share acknowledged | before | after |
| --- | --- | --- |
| 486 real peers at their share of the full load, 4 cores, data in memory | 3.4 s, 99.8% | 2.7 s, 100% |
| the same on 3 cores and a disk that was saturated | 14 s, 45% | 9.4 s, 25% |
| `network_scale regions 480`, the first 40 s after the regions move apart | 1.9 s, 55% | 1.9 s, 29% |
| the same from 80 s on | | 1.9 s, 100% |

So distance alone costs about 2 s. Two other things made publishes fail, and either may have been at work. The next two sections follow them up.

## A path that becomes longer

It looked like congestion for a minute, because the quickest round trip ages by only 2 ms a second. Faster ageing would also excuse
a real queue sooner. But a queue swells and drains, and distance does not. Four round trips within a tenth of each other now count as
the path's length, up to 300 ms, and one quicker trip takes that back.

`network_scale regions 480` acknowledges 86% in the first 40 s (757 of 882), against 29% without this and 55% before.
`network_scale crowded 600` still got 321 and 84 publishes a second through.

## A slow disk made publishes fail sooner than before

The 25% against 45% above was real, but our explanation, that the door does not see the disk, was not the cause. We gave 240 real peers
8 publishes a second for 45 s, with their data in memory and a preloaded library that put all their syncs in one queue.

| acknowledged | 147 syncs a second | 129 |
| --- | --- | --- |
| before | 97%, 93% | 58%, 44% |
| with the window for each destination | 21% | 5% |
| and only an unanswered resend narrows it | 94%, 92% | 56%, 48% |

The window took a follower's slow sync for silence, and shrank to eight calls. A call leaves it once a resend is answered, but slow
calls had used up the budget of resends. So each batch waited for the sync of an earlier one.

The cure costs a little where the window helps. With the 24 peers of which one stutters, in two runs each:

| publishes a second | 200 in flight | 1,500 in flight |
| --- | --- | --- |
| before | 80, 84 | 41, 40 |
| any silence narrows | 104, 108 | 47, 45 |
| only an unanswered resend does | 101, 92 | 35, 42 |

The 600 peers on two cores took 21 s for 1,500 publishes, against 22 s. These runs and those had a fixed vocabulary of 2,349 words.

| what lost | why |
| --- | --- |
| refusing publishes while syncs are slow | In a simulation, 189 to 230 of 640 were acknowledged instead of 343. Every publish reaches most teams, so fewer publishes hardly save a sync. |
| gathering for up to 4 s while syncs are slow | In that simulation it gave 544 to 624. Real peers fell from 94% to 63%, and we do not know why. |
| counting the sender's own sync time as part of the expected wait | It halved the resends, but left 63% acknowledged in a run where no window gave 100%. |

The simulation showed no difference between the two versions, so it was not kept. Our first real runs, in which words went on
splitting, varied so much that they seemed to clear the window.

## Three copies while the disk stalls

One run of the promise check on 104 peers failed `copies_are_restored`: audits counted 3 copies for about 80 s while the machine's
disk stalled. Its record is lost, so we cannot be sure that what we reproduced is what happened.

Syncs of 1 to 6 s alone did not do it. Blocking a share of the calls to `write` as well did, because a peer appends to its files on its
own thread. We found three causes.

| cause | now |
| --- | --- |
| An audit was content with three answers, and gave the fourth holder 1.5 s. Among hundreds of words, some holder was always stalled. No epoch had changed in that run. | It waits until that holder has been silent for 5 s. |
| A vote gave up after 3 s, and a proposer was left undisturbed for 0.6 s. With slower syncs no epoch was ever decided, so a lost copy was never replaced. | Both waits grow by twice the peer's slowest recent sync. |
| A peer that is stuck in `write` for over 3 s is replaced, as any silent one is. | Left for the time, and [since mended](#changing-files-off-the-peers-thread). |

| 112 simulated peers, one killed, two seeds: seconds with under 4 readable copies in the next 240, summed over ranges | before | after |
| --- | --- | --- |
| syncs of 1 to 2 ms | 82, 95 | 82, 95 |
| 1 to 6 s | 1,258, 816 | 314, 289 |
| 3 to 5 s | 2,160, 2,160: never repaired | 291, 335 |

With a twentieth of the writes and all syncs blocked for 1 to 3 s throughout its final sweep, the check had 259 wrong counts in 1,333, and then
10 in 6,714, in a run where one stuck peer was replaced. **It still fails under such a stall**, and with stalls of up to 6 s four peers were replaced.
Neither lost an image or gave a wrong search.

We also looked for four copies on three machines after a restart of all peers. In 42 simulated restarts of 12 to 104 peers, at once
or spread over up to a minute, no range had that afterwards. Nor did any audit show it in nine real runs on 104 peers that each had such a restart.
In a tenth, 12 audits did for some seconds during the stall above.

## Changing files off the peer's thread

| option | |
| --- | --- |
| buffer only the log, for the helper that syncs it | Not enough. Each checkpoint creates and removes files, and each retired word is appended to another. |
| a thread for each kind of change | Not built. A value file that failed is written again under its name, and a late removal would delete the new one. |
| never wait for the disk | Not built. A peer whose disk has hung would keep its leases, and in a large network most publishes need some peer of each machine. |
| let such a peer resign | Not built. After a stall of a shared disk, all would resign at once. |
| **one queue of changes, made by whichever thread needs them, which blocks after 5 s or 4 MiB** | Chosen. A sync costs no further wake-up. |

A failed write now shows at the next sync, which the store already handled alike. A killed process can lose unsynced bytes, as a power cut could.

Eight real peers, one on its own ext4 that is frozen under 10 publishes and 20 searches a second. One run of each, on a busy host:

| frozen for | ranges that dropped it: 0.3.0, now | slowest publish in s: 0.3.0, now |
| --- | --- | --- |
| 4 s, twice | 10 and 5; none | 3.9 and 3.4; 4.1 and 3.9 |
| 7 s | 6; none | 7.3; 7.3 |
| 12 s | 5; 10 | 11.5; 9.7 |

Every search was complete. The price is that writes wait about 8 s for a disk that has hung, where a blocked `write` ended that
after 3. In the last row, 1.6% of the publishes were not acknowledged, against none with 0.3.0.

## A repair that never ended

After congestion in the promise check, one of 104 peers showed a repair for the whole 120 s. By its disk, none of its ranges lacked a holder. One that it
led had seven, two of them without a vote. Such a holder gets no routine heartbeats, so one that it had missed stayed unanswered, and it counted as a dead
voter. A scripted test shows that; we infer that it was this run's cause. Only voters count now.

The range had seven holders because all peers had restarted while it moved to another team, and a readmitted holder no longer retires.
Only a later move would have ended that. The first holder now retires any surplus.

## What is left

- A peer's thread still waits for the disk to write to standard error, to read an evicted page, and to map the vocabulary after each 1,024 new words.
- A voter renews no leases between accepting an epoch and learning of it. With syncs of 3 to 5 s, one death left ranges unreadable for 28 and 58 s
  in all. Before, they stayed readable because nothing was decided. Moves for balance do not wait for such disks either.
- A peer that is paused in the middle of a sync takes that for a slow disk, and is up to 20 s more patient in votes. That halves every 8 s.
- Publishes on a disk that is too slow run to their deadlines instead of being refused at once.
- In a deep simulated overload, probes for broken paths cost about a third of the goodput, until they got [a smaller budget](detours.md#questions-that-fed-an-overload).
  With them, the real peers did as before: 92% and 48% on the slow disk, and 97 and 36 a second with the stuttering peer. In one more run of the
  latter with 1,500 in flight, on starved cores, neither this version nor `9b3c8a0` finished in 100 s. The 600 peers took 31 s, at the lowest priority.
- In the simulator, 128 publishes in flight on each machine get 232 a second through where 32 get 325. The signal lags by a second or
  two, so the door swings between open and shut. While the machines stall for seconds, 32 get only 21 to 34 a second through.
