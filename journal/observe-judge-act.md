# Observe, judge, act

This entry was written after the change, from its commits (93ad8d97, a9c0a443 and db4eb624) and from a review of 96fc6b6 by a model.

## The problem

The review counted twelve places that kept their own record of who is slow or silent, and 52 constants for suspension alone. `lateness.cpp` had grown from 309 lines to 526 in one round of fixes, each of which added a condition.
It sent probes, kept strikes and judged. `Reconfigurer::plan` mixed calls, timers and policy. So only a whole network could test a rule.

That hid a broken promise. The manual said that two silent voters lose their votes after 5 s, and a condition for mass outages made it 45 to 75 s. It took 150 real peers and 16 deaths to show it.

## What was built

| step | file | it has no |
| --- | --- | --- |
| observe | `liveness/probes` and the heartbeats fill `liveness/neighbours` | decision |
| judge | `liveness/verdict` | I/O, clock or state |
| decide | `placement/situation` says when, and `placement/plan` what | I/O or clock |
| act | `placement/reconfigurer` | rule on who is suspended or replaced |

The durations are in `timing.h`, mostly as multiples of the heartbeat, and `static_assert` states their order. A copy's flags became a variant, since they had allowed a leftover that was whole.

The review proposed one function from verdicts and offers to the next configuration. `Plan` takes two steps instead: offers cost a round of calls, and most plans need none.

## What it gained

Each rule is a row in `verdict_test.cpp` or `plan_test.cpp`. Mending the promise above then took two lines of `situation.cpp` and [a few rows](outages.md).

## What it did not

- **It made nothing smaller.** `src/dht` had 17,943 lines before it and 18,102 after. Four files went and eleven came, each with its header.
- `Confirmer`, `Proposer`, `Loads`, `LatencyModel`, `Detours`, `Links`, `PeerTable` and the auditor still keep their own records. They answer other questions, such as whom to ask first, and none of them suspends anybody.
- It was meant to change no decision, with replayed seeds as the proof. No record of that comparison survives, so we do not claim it.

## Which excuses are missed

Twelve excuses were given a switch in a scratch build, and all were turned off together. In the time that we had, 20 of the stress rows and 59 tests of whole networks ended. Three failed.

| test | misses |
| --- | --- |
| `Suspension.AStallOfAllExcuses…` | `is_common_stall` |
| `Suspension.TwoHoldersBehindOneBadLine…` | `is_shown_late` |
| `SixPeers.TenTimesCapacity`, with a goodput of 76% for 80 | not traced |

Two were then deleted. A returning peer forgot its strikes for batches, which last no longer than the shortest probation anyway. And a suspended holder could return unproven while all others stalled, which adds epochs when they cost most.

Eight stay, since the run was incomplete, had no real peers, and leaves one failure unexplained: the doubts of a new and of an idle peer, the accused's own strikes, `is_calm`, `can_wait`, `return_together`, `no_worse_than` and `report_silent_suspended`.
`return_together` is the likeliest to go next, since [taking sleepers back](sleepers.md) does the same a little later.

### A second pass

All but `report_silent_suspended` were turned off together, through all the stress rows and all tests of the DHT.

| excuse | missed by |
| --- | --- |
| the doubts of a new and of an idle peer | `Gate.WaitsForAStraggler…`, and probably `Teams.ANewNetworkOnMachinesThatStall…` |
| the accused's own strikes | probably `lost_and_capped`, whose publish p99 was 5.4 s |
| `return_together` | `ATenth.IsCutOff…`, with 16 changes of routes for at most 8. We had already deleted it, since the tests of outages were not in the run. |
| `no_worse_than`, `can_wait` | nothing. They stay, since no test has two slow second machines, or a partition of thousands. |
| `is_calm` | nothing, and it is deleted |

A search for repeated lines found nothing worth sharing, and another for unused functions one counter that only tests read. The code that dates old copies and sets the floor at an upgrade serves the last release's data.
So the folder cannot return to 17,300 lines without losing features, such as proofs, rescue and upgrades by levels.
