# Taking a sleeper back

## The problem

In a stress test of 96fc6b6 by a model, 16 of 120 real peers went off in turn and came back with their disks. They held 134 MB, and 325 MB were copied. There were three causes.

1. After 20 s each range filled a **stand-in**. That is one copy, and safety needs it.
2. After 70 s the balancer began to dissolve the sleeper's team, which copies up to four times as much.
3. The sleeper deleted its copies as it learnt that it was replaced, and was later given other ranges.

## The rule

A configuration remembers the holders from before a replacement. When one is back, the first holder hands the range to it, as in any move, and it fills on top of its old copy.
A team waits 20 hours for a part-time peer. No promise rests on any of this: the old copy is trusted as little as a restarted holder's.

A fill only adds, so an old copy is of use only while the others still know what was deleted. That was an hour, which is no night. Stores now keep tombstones for 24 hours.
One takes 26 bytes, about a quarter of its posting. Each copy's note says when it becomes stale, so one that an earlier release dated still does after 50 minutes.

| option | why it lost |
| --- | --- |
| Keep the sleeper's place, and copy nothing | The range has three copies all night, and cannot split. |
| Prune a stale copy against a holder | The store can only outvote an entry, with a tombstone that would spread. Pruning has [lost data before](bugs/old-lone-copy-is-erased-before-its-fill.md). |
| The sleeper asks for its ranges | The team must know to wait before it wakes. With that in the configuration, no new message is needed. |
| Every team waits | Most silent peers never return, and their teams would stay scattered for a day. |
| A team waits after a clean stop | Stopping the program is also how most volunteers quit. |

None of these was built.

## Measured

`bench/outages doze` on 120 real peers under load, one run each. Eight peers go off 13 s apart, and return 2 to 4 minutes later. "Copied" is all that any peer received, moves for balance included.

| images | build | the sleepers held, MB | copied | ratio | afterwards they held | of which they fetched |
| --- | --- | --- | --- | --- | --- | --- |
| 1,500 | without the rule | 26.0 | 59.4 | 2.28 | 1.4 | 1.3 |
| 1,500 | its first version | 23.6 | 41.6 | 1.76 | 26.8 | 6.2 |
| 8,000 | with the fixes below | 135.1 | 195.6 | 1.45 | 111.5 | 27.7 |
| 8,000 | the same, after 210 s of load instead of 90 | 132.8 | 180.0 | **1.36** | 129.5 | 8.4 |
| 8,000 | with the fixes, but not part-time | 100.5 | 258.4 | 2.57 | 106.8 | 18.1 |

**The target of 1.2 is missed on real peers.** Part of the excess is not the sleepers': the fourth run copied 20 MB in the calm minute before, and 18 MB during the night. No run without sleepers was made to subtract.
In the simulator, with no searches, one sleeper among 12 or 120 peers costs under 1.2 times. No sleep of hours was run on real peers.

The last row is a team that was dissolved after 70 s. Waiting longer for every silent peer would slow the mending of teams after a machine is lost.

### How long a team waits

A scattered team sends an estimated 50 datagrams a second more, and dissolving it copies four times a peer's data. It now waits for any absent holder until the two have cost the same, which is a second for each 15 kB.
That is 18 minutes at 16 MB a peer, and the whole 20 hours at full size. Networks with little data mend their teams as soon as before.

We also guessed that stand-ins' extra bytes cause moves, and [kept those bytes from counting](experiments/stand_ins_bring_no_moves.diff). That gained nothing that we could see, and was dropped.

| copied over the sleepers' data, one run each with 8,000 images | part-time | not part-time |
| --- | --- | --- |
| before | 1.36 | 2.57 |
| with the wait | **1.29** | **1.52** |
| and without stand-ins' bytes | 1.55 | 1.38 |

The target is still missed. The runs of 1.52 and 1.55 had copied 25 and 16 MB in the calm minute before, and the other two nothing. So moves for balance do not explain all of the excess, and the rest is not traced.

## Who is part-time

Only its option or its machine's sleep showed it, so a desktop that is shut down each night counted as steady. A peer now also notes each leap of the network's clock by over 4 hours, and is part-time after three in a week.
[The floor](floor.md) had rejected counting absences, since one long partition would lift it. A peer that is cut off goes on counting, so its clock makes no leap.

`bench/outages night` kills 40 declared part-time peers of 120 at once. In the next 90 s, 1,394 of 1,394 searches were complete, and 203 of 203 publishes saved, in one run.

## What went wrong on the way

- **Among 12 peers it first cost 1.59 times.** The balancer took the sleeper for a newcomer, and gave it other ranges before its own came back. It now counts as unreliable until then.
- **It first waited two minutes,** like any replaced peer. In 20 of 92 seeds the simulator then found removed entries on its disk, in a network that called itself settled. It now returns after 8 s, and counts as a repair in progress until then.
- **Holders that the balancer had retired counted as absent,** and would have been taken back. A run in which teams dissolved copied 122.9 MB for 26.1 MB, which led us to it.
