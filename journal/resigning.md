# A slow holder gives up its lease

[A later entry](fences.md#ending-its-lease) has the rules. This shortens the first seconds of a fault, which [trials](trials.md) had left as they were.

## The problem, and how we knew

On 200 machines of 60 peers, with two lost and two capped, 99.69% of publishes were acknowledged, with a p99 of 6.5 s. The target is 99.9% and 5 s.
`mosaic-stress lost_and_capped --peers 360 --machines 45` shows the same wait, but refuses nothing. We logged every proposal and every slow write there, on two seeds.

| part of the wait | seconds |
| --- | --- |
| a dead holder is suspended, counted from the fault | 2.2 to 2.9 |
| a capped follower is found slow | 2.2 to 3.9 |
| a capped first holder is found slow | 3.6 to 5.3 |
| the survey waits for a witness that is dead or capped | 0.5 |
| the capped holder's lease runs out | 2.2 to 3.0 |
| the writers hear of the epoch and write again | up to about 1 |

So the dead machines were not the trouble, and neither was the news of the epoch. A capped line passes enough heartbeats to keep the lease fresh until the vote.

## The options

| design | verdict |
| --- | --- |
| A lease of 1 s | Not built. It triples the heartbeats. |
| Voters stop renewing at the first strike | Not built. In an overload every holder would lose its lease. |
| A holder that finds all its neighbours late resigns unasked | Not built, for the same reason. |
| The holder resigns in its vote | Not built. Each range has its own large proposal, all must cross a line that drops much, and the transport resends them too late. |
| **The proposer asks in one small message for all ranges, and repeats it** | Chosen. Only a holder that is already being dropped is asked, and the lease still runs out if no reply comes. |

A retiring holder could already resign. Its word was part of the proposed value, which cannot change within a ballot. It is now beside the value, so the proposer sends
the second phase again when a resignation comes, and both cases share one rule. `leases.pml` has that rule, and fails without any of its three parts.

Noticing was slow because each step waited for a beat: telling of a strike, the others' first call, their second, and telling of those. Each step now follows the last at once, up to
the two strikes that a verdict needs. A writer's inquiry starts the same calls.

## What each change gains

The slowest publish at the healthy peers that began after the fault, in seconds. Each figure is one run, and each row adds to the one above.

| | seed 1 | seed 2 | seed 3 |
| --- | --- | --- | --- |
| before | 6.1 | 9.1 | 7.2 |
| resigning, asked for every 200 ms, and a survey that skips spare witnesses | 4.7 | 6.6 | |
| strikes are followed up at once | 4.3 | 6.8 | |
| asked for every 100 ms | | 4.9 | 4.2 |

In the 6.8 s run one team's vote took 2.6 s, so it gained nothing from asking. The last row is of a later build with other changes too, so some of its gain may be luck.
The vote then took 1.0 to 1.4 s in every team, which is the round trip of the full line. Publishes that began just before the fault took up to 5.1 s.
Among 120 peers on 40 machines, the slowest went from 7.5 and 4.7 s to 4.0 and 3.2 s.

## What is left

- The simulator refused no publish before or after, so we do not know why real machines did.
- The simulated line queues for at most 0.5 s each way. Behind a queue of 1.5 s each way, a resignation comes no sooner than the lease ends.
- A team with a dead and a capped holder waits until it is sure of both.
- The code grew by about 250 lines.
