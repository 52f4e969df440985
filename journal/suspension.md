# Stop waiting for a slow holder

[A later entry](fences.md#the-rules-in-070) has the rules. Figures are from [`mosaic-stress`](stress-trials.md), one run of seed 1 each,
unless they say otherwise. The [writer](write-retries.md) and the transport were rebuilt at the same time, so only the table of parts isolates this work.
How a holder comes back has [changed since](trials.md).

## The problem, and how we knew

A publish waits for all four holders of up to 290 teams, and only silence dropped a holder. On 40 machines of 60 peers, capping one
machine's link at three quarters of its need took acknowledged publishes from 100% to 0.7%. Among six peers, one that lost half its
datagrams stopped all publishes, while a dead one stopped none.

## The options

A model of 15,000 teams, with no queues or loss, compared the policies first.

| policy | publishes within 5 s with 5% slow peers | copying, kB/s a peer | ranges lost a year |
| --- | --- | --- | --- |
| wait, as 0.4.0 did | 0% | 351 | 0.18 |
| evict quickly | 96.9% | 667 | 0.35 |
| hand postings to a neighbour for later, so that a complete answer may lack some | 82.7% | 351 | |
| suspend, with one configuration for a whole team | 98.2% | 59 | 33 |
| **suspend, and fill a real holder below three** | 99.91% with a 1 s lease | 132 | 0.27 |
| suspend, and name a stand-in that takes new writes only | 99.96% with a 1 s lease, 97.7% with 3 s | 79 | 0.013 |

We built the bold row, and kept the lease of 3 s. **Stand-ins are not built.** Spin finds them safe, and by the model they would lose
a twentieth as many ranges, but they add a fourth kind of member and no trial needed them. So this design is somewhat less durable than 0.4.0 in that
model: a range has three copies for 20 s after a death, where it had three for up to 15 s.

## What it gains

Publishes acknowledged within 5 s, in 0.4.0 and now; then today's search p99 and datagrams over calm, whose limits are 1.5 and 1.2.

| fault | 6 peers | 12 peers | 120 peers, 5% slow |
| --- | --- | --- | --- |
| thin uplink | 12%, 100%; 1.04, under 1.2 | 14%, 100%; 1.14, 1.05 | 47%, 100%; 1.18, 1.08 |
| 20% loss | 17%, 100%; 1.28, **1.25** | 95%, 100%; 1.13, 1.09 | 100%, 100%; 1.31, 1.17 |
| 50% loss | 12%, 100%; 1.07, 0.94 | 15%, 100%; 1.12, 0.99 | 15%, 100%; 1.13, 1.14 |
| slow disk | 52%, 100%; 0.90, 1.06 | 81%, 100%; 0.93, 1.03 | 95%, 100%; 0.98, 1.15 |
| stopped 90% of the time | 100%, 100%; 1.06, 1.07 | 100%, 100%; 1.00, 1.03 | 100%, 100%; 1.15, 1.05 |
| drops datagrams over 600 bytes | 11%, 100%; 1.11, 0.88 | 15%, 100%; 1.10, 0.99 | 15%, 100%; 1.11, 1.18 |
| one machine capped | | | 43%, 100%; **1.38 to 1.73** in five builds, 1.13 to 1.21 |

On 2,400 simulated peers with one of 40 machines capped, every publish was acknowledged within 5 s (p99 3.3 s, calm 1.6 s), with a search p99 of
1.10 and datagrams of 1.01 times calm.

Four of seven peers going to sleep left no service before, and now all of it, on four seeds. After two of 40 machines were lost, the busiest of 120 peers
had 1.7 to 2.1 times the mean reads in six builds, and 1.2 times the bytes. Six real peers (`bench/slow_peers.py`) acknowledged every
publish within 5 s with `loss_50`, `mtu_600` and `stutter_90`, at 0.82 to 0.97 of their calm datagrams.

## What each part gains alone

[`experiments/suspension_parts.diff`](experiments/suspension_parts.diff) takes one part out at a time. 12 peers, one of them slow.

| without | what happens |
| --- | --- |
| any verdict but silence | 14% of publishes within 5 s at 50% loss, 15% with large datagrams dropped, 83% with a slow disk |
| timing batches | 87% with a slow disk. Bad lines are still found |
| probes | All publishes pass, but a bad disk or a narrow line returns and relapses: 44 epochs for 22 to 24, and a publish p99 of 1.7 to 1.9 s for 0.17 s. In a team, only probes find a first holder that drops large datagrams |
| waiting before a replacement | All publishes pass, but 4 to 5 MB are copied for 0.04 to 0.13, and datagrams are 1.23 to 1.32 of calm for 1.01 to 1.08 |
| recent batches | Nothing at this size, where a whole copy is compared in a moment. `Return.TakesOnlyTheBatchesThatWereMissed` has a copy that takes over a minute to compare, and is back in 20 s |
| a longer wait after each relapse | With loss that comes and goes for 10 minutes: 156 epochs and 0.04 MB copied, for 76 and 31 MB |

The last row looks like a case against it. We kept it, since otherwise such a peer is never replaced: each relapse goes unnoticed for some
seconds, and among 60,000 peers some hundreds like it would put a slow team in most publishes. That is an estimate. The copying happens once.

## What calm operation pays

Probes are about 1.2% of the datagrams of 6 or 12 busy peers, and an idle network sends none. Heartbeats are no longer resent, and carry counts only if
somebody was late. A holder keeps up to 128 KiB of each range's writes in memory, and copies each batch once more.

## Where we left the plan

| planned | built | why |
| --- | --- | --- |
| a survey confirms lateness | heartbeats carry the counts | Witnesses have no samples, and a broken path would cause surveys for as long as it lasted |
| a suspended holder proves itself on copies of real batches | it does so as a filling holder, which voters drop without waiting for a lease | One condition in the voter, for a second way to pass writes on |
| one message for all of a team's votes | not built | A suspension and return is 22 epochs among 12 peers, and the limit on datagrams holds without |
| no gossip of suspensions | routes are gossiped as before | Readers then avoid the slow peer. We have not measured what this costs at 60,000 peers |
| one balancer | both stay | Teams would idle two of six peers, and single copies give a large network's peers [twenty neighbours](teams.md) |
| less code | more | The folders concerned grew from 4,670 lines to 5,940 |

## What went wrong

- **Suspension fed itself on machines that all stall.** A founding of 112 peers decided 15,785 epochs, where the limit is 64. Each first stall looks like one
  slow peer, and each suspension left fewer judges. Excusing a stall that every pair has seen, and taking holders back once all stall, left 375. Judging
  only while writes are waiting, with 4 s more for silence in a peer's first idle minute, left none on eight seeds.
- **And under overload.** Probes wait behind writes and heartbeats do not, so at three times capacity the busiest peers looked slow. Goodput fell to 73% of the peak, and one run took 29 s to
  recover. A congested holder is now no judge, and it is 93%.
- **Unseating every voter after 5 s of silence** made a lossy one lose and regain its seats all the time: 92 epochs for 22. It now takes two silent voters.
- **Witnesses accepted a suspension at once**, having promised nothing, and then renewed nobody's lease and started rival proposals while the holders
  waited out theirs. A proposal now says how long to wait.
- **A thin first holder blamed its followers**, by strikes that it had counted before its own suspension. On its return, three healthy peers of six were suspended.
- Sending all recent batches at each return copied 2 to 5 MB among six peers. With their hashes named first it is 0.2 to 0.6.
- A page of recent batches could exceed the largest message, which aborted its sender. A review found that.
- Recent batches at first had 1 MiB for every range, which is up to a third of a busy peer's 64 MiB. They now get that much only during a suspension.

## What is left

- On 40 real machines of 60 peers, before the last changes above, three times the load still caused 3,160 epochs. Losing two machines copied 1.36 GB
  where they had held about 0.3, and left the busiest peer with 2.85 times the mean lookups. How repairs are placed is unchanged, so that second result stands.
- 20% loss among six peers costs 1.18 to 1.25 times the calm datagrams. It takes about 10 s to tell from an ordinary line.
- Searches are slower in a fault's first 4 s, before any lease can end, and those decide the p99 of a short trial.
- Three slow holders of one range, or two slow lines among four peers, pass for an overload, and nobody is suspended.
- A write to an idle network is the first to show a slow holder, and may wait for the whole suspension.
