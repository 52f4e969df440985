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

So distance alone costs about 2 s. Two other things can make publishes fail, and either may have been at work.

## What is left

- **The door does not see a slow disk.** In the second row 460 threads waited in syncs, while heartbeats and lookups were quick.
  Publishes ran to their deadlines and 2 were refused.
- **A path that suddenly becomes longer looks like congestion** for about a minute, and publishes are refused meanwhile. That is now
  worse, because a peer's heartbeat to itself no longer waters the measure down.
- In the simulator, 128 publishes in flight on each machine get 84 a second through where 32 get 322. The signal lags by a second or
  two, so the door swings between open and shut. It recovers at once, and no epoch is decided. While the machines stall for
  seconds, 32 get only 8 a second through.
