# Machines that their hosts starve

## The problem

[At full size](full-size-again.md) the median publish took 4.9 s, where it takes 1.5 s between stalls. Every publish has a posting for every machine, so it waits for whichever has a queue just then.
Among 256 machines one nearly always had. Each was borne for seconds, suspended, taken back once its queue had drained, and then queued again.

No rig on one computer showed that. `bench/starved.py` has 16 machines, of which the same two are always slow. And the budget for borrowed machines no longer allowed a run at full size, so **nothing below has run at that size.**

## The rig

`starved_hosts` runs 512 whole peers on 64 simulated machines, at their share of the full load. Each machine's stolen time is drawn as the trial measured it: 13% at the median, over a third at one in ten, and at most 65%.
It drifts within about three minutes. A robbed machine stalls, and bears fewer datagrams before they queue: 51 in a peer's second at a third, and 25 at half.

We chose those capacities so that the rig missed about as the trial did. Our first guess, a fifth lower, saved only 12 to 80% of the publishes.

| at the whole load, before these changes | 60,160 real peers, two spells | the rig, six seeds |
| --- | --- | --- |
| searches complete, without starved machines | 99.8%, 98.6% | 99.9% |
| with them | 98.7%, 97.6% | 95.7% |
| publishes saved | 98.7%, 92.3% | 92.5% |
| their p50, s | 4.9, 4.8 | 2.7 |

So it is harsher on a starved machine's own requests. Its peers send 34 datagrams a second and not 53, since a search among 512 asks fewer. Its queues also jump more, since a machine has 8 peers and not 235.

## What we tried

Each row is the mean of 90 s for the seeds 1, 2, 5 and 6. The times are of the publishes that were saved. One change often redraws a whole run, so rows that differ by under a quarter cannot be ranked.
[The switches](experiments/starved_hosts_switches.diff) are kept.

| | publishes saved, without starved machines | p50, s | p90 | p99 | epochs in 1,000 peer-seconds |
| --- | --- | --- | --- | --- | --- |
| before | 94.2% | 3.2 | 7.5 | 9.4 | 27 |
| **1.** no return while the machine lags | 97.0% | 2.6 | 6.4 | 8.8 | 11 |
| and **2.** writers ask at once who leads in place of a holder with a queue | 98.8% | 1.6 | 6.5 | 9.2 | 12 |
| 1 and **3.** suspension from a round trip of 0.2 s, if the grade bears that out | 98.1%, 99.9% | 1.9, 1.5 | 5.7, 5.0 | 8.7, 8.1 | 20, 20 |
| 1 to 3 | 99.2% | 0.83 | 3.9 | 7.5 | 17 |
| the same from 0.1 s, for up to a fifth of the machines | 99.6% | 0.95 | 4.4 | 7.3 | 25 |
| the same from 0.4 s | 99.3% | 0.87 | 4.6 | 8.6 | 16 |
| and **4.** any grade will do, if no other neighbour is late | 99.6% | 0.83 | 3.4 | 6.7 | 19 |
| and **5.** a holder that lags asks for a short lease | 99.98% | 0.82 | 2.5 | 4.8 | 17 |

Between stalls a publish takes 0.8 s in the rig. The row with two figures ran twice. All but its first run, and the first row, also had the changes to [hearings](#hearings).

**Why each works.**

1. A starved machine passes its trials, since it has no writes then. Its grade is the only sign that is left.
2. A suspended first holder says so to the network only after 8 s, and through its own queue. Until then every hub found out for itself, after waiting out twice that queue.
3. What a suspension costs grows with the queue. At 0.2 s the holder's own vote often still comes in time, and then no write waits for its lease.
4. A grade has to get through the queue that it tells of. We saw queues of 1.7 s beside a grade of 4 ms.
5. A holder with a queue asked for a longer lease, up to 4 s, so as not to lose it. Every publish then waited that out. Readers pass over such a holder anyway.

## What is built

All five, with these results for six seeds.

| | saved, without starved machines | p50, s | p90 | p99 | epochs |
| --- | --- | --- | --- | --- | --- |
| before | 95.6% | 2.7 | 7.0 | 9.4 | 25 |
| suspension only once a heartbeat or write is overdue, at 0.5 s | 99.86% | 0.83 | 3.3 | 6.2 | 18 |
| **a look with each beat, from 0.25 s** | **99.95%** | **0.82** | **2.3** | **4.3** | 19 |
| the same, but a lag under 10 ms lets the holder return | 99.98% | 0.88 | 2.6 | 6.0 | 25 |
| as released: the row in bold, with the [mistakes](#mistakes) mended | 99.95% | 0.82 | 2.4 | 4.8 | 20 |

Searches were 99.9% complete without the starved machines, before and after. With them they rose from 95.7% to 96.8%.
From 5 s after a flood of three times the load, a build with 1 to 4 saved 96% of the others' publishes, where the old one saved 73%.

- The round trip that is borne is 5 s among 16 machines, as before, and falls with the square of their number. Among few machines each is missed, and `bench/starved.py` shows that waiting is then right.
- No machine is suspended this way once over an eighth are known to have as long a queue. Grades come late, so a sudden flood can take out more.
- A holder stays out only if its replies have queued within three minutes. Otherwise a laptop on a jittery line would never return from one stall.
- A lagging holder's lease is short only while it could be suspended, so not in an overload.

**What it costs.** A range has three copies for up to three minutes more than the 8 to 96 s of before. We began with five, and a seed then missed the bound on recovery. A lagging holder's lease ends sooner, so a reader that has no other holder rechecks it more often.

## Hearings

At full size half of the hearings were late, and a late one takes four times the datagrams. We could not reproduce that: the rig had 4 to 10%.
By reading, the cause is that a spare juror was left out for any grade at all. Where many machines lag a little, a hearing then needs each of the twelve that it asks.
Spares are now left out only from 50 ms. Late hearings fell from 4.4% to 2.2% in the rig, for 1.5 more datagrams a search. [A gentler turn to other panels](experiments/gentler_hearings.diff) added nothing to that, and is not built.

## Mistakes

- We first let a holder return as soon as its grade dipped. Epochs then rose to 29, and the p99 to 6.1 s.
- The lowest holder of a team calls all the others, so nobody times it. A test showed that a quarter of the slow holders were never suspended early. It now counts by what it states.
- We first kept a holder out after lost replies too. Across regions jitter gives sound peers slight grades, so after a cut some stayed out for minutes. A bar of a sixteenth of the round trip only hid that for one draw.
- A holder that returned was judged by the round trip that it had stated before its suspension, and was suspended again within a second, each time. The new test of returns showed it.
- We took 10 ms for the least lag of a starved machine. Without a queue it shows 3 to 7.

## What stands in the way

**A starved machine's own searches.** They are nearly all the misses that are left, and the slowest 1%. One search is about 150 datagrams each way at its asker, and no choice of holders helps that.

We measured what handing them to another peer could gain, by moving each search that met a lag of 8 ms to a quick peer at no cost:

| before the changes above, four seeds | searches complete | their p99, ms |
| --- | --- | --- |
| each peer searches itself | 95.1% | 325 |
| a lagging one hands its searches over | **99.6%** | **80** |

That is an upper bound, since the query and the answer would still pass the queue. It is the largest gain that we know of, and it is not built: one broken peer could then call any answer complete,
where [today it harms only its own ranges](a-second-word.md). A deputy that only names candidates would keep wrong results out, but could still hide the right one. Two deputies would cost a tenth more lookups.

**More than an eighth of the machines with deep queues.** With a median theft of 22%, at half the load, the rig saved no publish and completed 44% of the searches.
