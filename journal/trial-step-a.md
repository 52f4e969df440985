# The trial's first step: 3,000 peers on one computer

## The question

Do 3,000 real peers on 32 cores carry their share of the full load, with churn, a tenth cut off for 25 s and a machine lost? The released build
had stopped publishing at this size. No machines are rented until this holds: no wrong answer, 99.9% of requests succeed, the network heals, and processors are to spare.

The command is `machines.rehearsal --machines 25 --peers 120 --images-each 3 --main-seconds 200 --cut-share 0.12`, with the steps `found,preload,main,check,stop`.
Three of the 25 machines are cut off from second 105 to 130, and one is lost at 150. Nothing else runs on the computer.

## The first run, at `21c7121`: missed

| | calm | faulty |
| --- | --- | --- |
| searches complete | 99.94% | 98.55% |
| their p50 and p99, ms | 7.5, 29 | 16, 73 |
| publishes acknowledged | 99.49% | 92.07% |
| a peer's second: CPU in ms, datagrams | 4.8, 51 | 7.0, 71 |
| cores busy | 46% | 64% |
| busiest over mean: CPU, lookups, postings | 1.67, 1.64, 1.69 | 2.54, 4.61, 2.13 |

No answer was wrong, and the copies were back after 35 s. Nothing collapsed, but the [new door](pressure.md) refused users while a third of the cores were idle on average.
Its refusals account for about all the searches that failed, and most of the publishes. They came in the first 10 s of the load, for 20 s after the cut, and for 30 s after the heal.
As on [200 machines](two-hundred-machines.md), the heal cost more than the cut.

The vocabulary grew from 1,210 words to 5,228 meanwhile, since so small a collection nearly triples in one run.

## The second run, at `ffb5ab6`: missed, and worse for publishes

We took the door for the cause, and let it begin to shed at a queue of 3 ms in place of 0.4. This build also has members' keys, and neither moves ranges nor samples loads anew after an outage.

| | calm | faulty |
| --- | --- | --- |
| searches complete | 100% | 99.69% |
| their p50 and p99, ms | 8.2, 43 | 32, 486 |
| publishes acknowledged | 99.98%, with a p99 of 6.5 s | 73.96% |
| a peer's second: CPU in ms, datagrams | 5.1, 56 | 8.3, 100 |
| of those, sent again (first run) | 1.3 (0.2) | 11.0 (3.1) |
| hubs' shares not wholly saved (first run) | 19% (15%) | 51% (16%) |
| cores busy | 51% | 75% |
| busiest over mean: CPU, lookups, postings | 1.73, 1.63, 1.65 | 2.60, 6.32, 1.93 |

No answer was wrong, and the copies were back after 29 s. **The guess was wrong.** Now almost nothing was refused, and publishes ran out of their 10 s instead: a third of them in the 10 s in which the
cut began, and about half for 40 s after the heal. The early refusals had been keeping the network out of that state. Each build ran once, so chance may have a share in the difference.

What we suspect, from the counters and from reading, and have not tested:

- A share that a hub does not save is written directly, at many times the cost, which makes the next hubs late. The excess of resent datagrams points the same way.
- Under pressure a hub waits for up to 10 s, even for a first holder that is cut off, and that is all of a publish's time.
- The 10 s after the load starts were slow in both runs, with no fault at all. Splits of the hot words are the likely work there, and they go on through the faulty half.

At a mean of half the cores, this computer has little to spare for any of them. Neither run had the datagrams by method, since the generator summed them up. It now keeps them.
Step b waits for this.

## The third run, at `ba2ba8e`: searches hold, and publishes miss narrowly

One threshold had governed both the patience with hubs and the refusals, so raising it had also sent publishes round late hubs again. There are now [three](pressure.md): hubs are waited for and
background work yields from 0.4 ms, publishes are shed from 1.5, and searches from 6. The compiler's profile is new too.

| | calm | faulty |
| --- | --- | --- |
| searches complete | 100% | 100% |
| their p50 and p99, ms | 7.0, 27 | 12, 60 |
| searches that were confirmed | none | 0.16% |
| publishes acknowledged, and their p99 | 99.99%, 2.5 s | 99.62%, 8.2 s |
| a peer's second: CPU in ms, datagrams, of those sent again | 4.5, 52, 0.3 | 6.6, 74, 3.5 |
| hubs' shares not wholly saved | 12% | 12% |
| cores busy | 43% | 60% |
| busiest over mean: CPU, lookups, postings | 1.67, 1.65, 1.91 | 2.47, 6.02, 2.21 |

That supports the first suspicion. About 1.2% of publishes failed in the first 20 s of the cut, and 1% some 20 s after the machine was lost. Ranges were short of copies for 79 s, which
spans both faults, since the cut's repairs had not ended when the machine went. That is probably the price of background work that yields.

| datagrams in a peer's second | calm | faulty |
| --- | --- | --- |
| reads | 25.2 | 27.4 |
| writes, their forwards and hubs | 15.0 | 20.1 |
| heartbeats | 3.5 | 6.8 |
| news | 3.9 | 4.6 |
| surveys, proposals and decisions | 0.6 | 8.7 |
| fills | 0.3 | 2.3 |

So changing configurations is the largest part of what the faults add. Each range of a team votes by itself, and doing that once for the team is what we would try next.
Step b still waits, since 99.9% of publishes must succeed.

## What a failed publish waited for

We had taken the third run's failures for deadlines. But its peers counted 29 refusals at the door, for about 32 failures. That counter includes audits.
So we logged every late write, share, forward, vote and wait at the door in two smaller rehearsals of `ab1df38`, on six cores of a busy computer with the data in memory. One run each.

| faulty half | 550 peers | 1,050 peers |
| --- | --- | --- |
| publishes acknowledged | 100% | 98.66% |
| refused at the door; out of time | 0; 0 | 35; 0 |
| the slowest admitted publish of the cut, s | 5.7 | 7.6 |

- **Every failure was a refusal.** Of the 35, 33 came from 2.4 to 9.2 s into the cut, and most with no wait. The suspensions are decided from 2 to 3.5 s, so the door outlasts that burst.
- **Dead holders were found twice.** A hub gave up after 1.7 s, before any suspension can end. Each sender then wrote to the same dead first holder, and took at least 0.55 s to find its successor.
- **Under pressure a hub that was cut off got over 4 s.**
- **Some votes took 3.0 s while the team's others took 10 ms.** The proposer read the clock twice for its wait. A millisecond in between makes it negative, which voters take for a whole lease.
  It now reads it once. That cause is by reading. The simulator's clock cannot move there, so no test shows it.
- **The shares that hubs leave unsaved in a calm are refusals**, which we put down to splitting words. None was late, and their median was about 0.7 s.

A p99 of 3 s is out of this rehearsal's reach while a lease lasts 3 s. Nearly every publish needs a range of a lost machine, and 1% of the half is only one second's publishes, for two faults.

## More patient hubs: not kept

In [a patch](experiments/patient_hubs.diff), a hub gets 4 s, so that it can wait out a suspension. A hub or holder that alone is silent gets no extra time under pressure.
One run each, all with the same door. The patched builds have the mended wait and other changes too.

| faulty half | without | with |
| --- | --- | --- |
| 1,050 peers: publishes acknowledged; refused at the door | 98.66%; 35 | 99.40%; 15 |
| 3,000 peers: the same | 99.62%; 29 | 98.85%; 40 |
| their cores busy; copies back after | 60%; 79 s | 75%; 27 s |

Among 3,000 peers most of about 97 failures were then no refusals, and we did not find out which change is to blame.
`Teams.TwoOfFortyMachinesAreLost` and `TwelvePeers.TenTimesWhatTheLinesCarry` also failed with the patch.

Four other test workers shared the computer during that run. Those two tests use no hubs, and the patch's part for hubs was [taken up later](publishes-through-faults.md).

## Later runs

One run each, on a slower computer whose host took a varying share of the time.

| calm; faulty | `f5658c8b` | the same, traced | shared votes and a first version of [the new rules](publishes-through-faults.md), traced |
| --- | --- | --- | --- |
| time stolen by the host | 9%; 6% | 2%; 2% | 16%; 6%, beside two other jobs |
| cores busy | 63%; 77% | 41%; 61% | 78%; 69% |
| searches complete | 99.29%; 96.92% | 100%; 100% | 100%; 100% |
| publishes acknowledged | 95.37%; 88.04% | 99.98%; 99.40% | 98.12%; 99.85% |
| faulty half: refused; too late; unanswered | not counted | 48; 3; 0 | 2; 10; 1 |
| a peer's datagrams a second | 61; 83 | 52; 72 | 58; 59 |
| copies back after | 114 s | 29 s | 82 s |

All three missed, and none had a wrong answer. In the last, 144 of the calm's 159 failures came in its first 10 s, and the ten late publishes had all begun within half a second, at the cut.
It lacked the rules for many late hubs, short time, near deadlines and slow syncs.

On a steadier computer, two builds without the new rules ran in turn, with halves of 50 s and only the cut. The host starved the first run of each, in which no publish succeeded.

| faulty half, two runs | `ff3bbc5b` | with shared votes |
| --- | --- | --- |
| publishes acknowledged | 99.64%, 99.52% | 98.75%, 99.66% |
| a peer's datagrams a second | 66.5, 69.6 | 57.5, 56.4 |

## Step a holds

The whole step ran three times in turn on the steadier computer. The new build has shared votes, splits in an outage, and all but the last of [the new rules](publishes-through-faults.md), with the old compiler's profile.
It lacks the listings' dates, and has a delayed flush of idle stores that we then dropped. The host took 3% of the time at most. No answer was wrong.

| three runs each | `f5658c8b` | new |
| --- | --- | --- |
| calm: search p99, ms | 85, 42, 43 | 37, 22, 32 |
| searches complete | all | all |
| publishes acknowledged | 96.27%, 99.98%, 99.98% | all, with a p99 of 2.7, 2.1 and 4.7 s |
| faulty: search p99, ms | 84, 230, 502 | 52, 39, 50 |
| searches complete | 99.995%, 99.96%, 99.77% | all |
| searches that were confirmed | 0.33%, 0.59%, 0.91% | 0.019%, none, 0.009% |
| publishes acknowledged | 99.13%, 97.84%, 91.09% | all, with a p99 of 6.0, 5.4 and 6.0 s |
| a peer's second: CPU, ms | 7.9, 8.1, 8.8 | 6.2, 6.0, 6.5 |
| its datagrams | 78, 81, 85 | 56, 56, 57 |
| cores busy | 76%, 77%, 83% | 63%, 62%, 66% |
| busiest over mean: CPU | 2.70, 2.75, 2.71 | 1.97, 2.03, 1.94 |
| lookups | 6.02, 5.64, 5.76 | 2.40, 2.56, 2.28 |
| postings | 2.15, 2.20, 2.16 | 1.91, 2.14, 1.83 |
| copies back after, s | 84, 41, 115 | 37, 33, 28 |

The publish p99 and the balance still miss, but they do not hold up [step b](trial-step-b.md).

## One run of `ba1da8de` failed before the load

On the unsteady computer, its founding took 70 s in place of 10 to 15, and the preload gave up on its first images. **We do not know why.**
Browser tests and a promise check ran beside it, and the script records no stolen time before the main spell. Starved runs of earlier builds also had no publish succeed, but a regression is not ruled out.

This is the only rehearsal with the hubs' last changes and without the delayed flush. Those changes ask a hub early for a sign of life, and alter how long silent and late ones are waited for.
A smaller repeat ran out of time during its founding.
