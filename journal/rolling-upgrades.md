# Rolling upgrades

**The problem.** An upgrade needed all peers stopped at once. Nobody can arrange that among 60,000 volunteers.

This entry was written after the change, from its code, its commits and the design that preceded it. The options were weighed by argument and arithmetic.

| option | why not |
| --- | --- |
| each pair uses the best format that both know | Facts, entries and votes are passed on, so they would reach peers that cannot read them |
| speak every old format for ever | No code could be deleted, and every pair of versions would need tests |
| stewards arm a level, and then the counts open it | The design's choice. It needed members' keys first, and lost keys would end all upgrades |
| **a release speaks two levels, and any holder opens the next from its own directory** | Chosen. A holder that lies can open it early, but holders are trusted anyway |

The design took the split into spoken and open levels from Kafka, going back before the gate from CockroachDB, and the exit of old peers from Tor.

## When the gate opens

Old peers are cut off when a level opens, so that is a simultaneous crash of all of them. These are the ranges expected to suffer, of 120,000,
if the old peers are spread independently. Teams make the events rarer and larger, at the same mean.

| old peers | ranges that lose 4 of 7 votes | ranges that lose 2 of 4 copies | ranges that lose 4 votes, though 3 holders are new |
| --- | --- | --- | --- |
| 10% | 327 | 6,276 | 35 |
| 5% | 23 | 1,682 | 2.6 |
| 1% | 0.04 | 71 | 0.005 |
| 0.5% | 0.003 | 18 | 0.0003 |

No share alone protects the copies, so the gate checks each route for three running holders of the new level. Routes name no witnesses, so
only the share protects the votes, and 99% is enough for that. The design had 99.5% for 10 minutes.

Stragglers would hold such a gate shut for ever. So once 90% have spoken the level for an hour, the others hand over their data and exit,
each at its own moment within another hour. Until the gate opens anyone can go back, and the hour starts again if too many do.

## A mistake

At first a peer told a new level in its frames only once its own disk had it. But it could already pass on data of that level, in a frame that an old peer would then read.
Now a peer that hears of a level tells it at once, and uses it when it is durable. Only the peer that opens it syncs first.

## Measured

`tests/end_to_end/test_upgrades.py` rolls 12 real peers forward, back and forward, opens the level, and rolls two more: 38 restarts under 50 checked searches a second.

| run | searches complete | wrong answers | search p50, p99 | publish p50, p99 |
| --- | --- | --- | --- | --- |
| when it was built | 6,233 of 6,233 | | | |
| later, on 3 cores of a busy machine, in 126 s | 6,375 of 6,375 | 0 | 4.4 ms, 23 ms | 0.9 s, 3.2 s |

The target was 99.9%. No publish was `busy`. Their tail is about one lease, for which a restarted holder stalls its ranges' writes.

**What this does not show.** The later release in that test is this one with higher numbers. So it tests the gate, and no difference between formats.
The first real level 2 must be rolled against the real level 1.
