# Complete searches through a cut

## The problem

A holder needs four of its range's seven voters for a lease. If a random tenth of the peers is cut off, 0.27% of the teams lose that majority, though nearly all still have a holder with every write.
A search asks 128 teams, so by calculation 30% of all searches are `partial` for as long as the cut lasts. The target is 2%.
The holder cannot just answer on. Its four voters may be alive on the other side, drop it, and save writes.

## The options

| design | why not |
| --- | --- |
| More voters | With 9 or 11, a calculated 12% or 5% of searches stay partial. |
| **Extensions:** the holder registers a longer lease with a panel, and tellings show that to the droppers | A prototype kept 96 to 100% complete, and [the model](experiments/extending.pml) holds. But the holder must extend before its end is told. With [short ends](fences.md) it has about 350 ms to miss a team-mate, try the witnesses and reach a panel, and a miss is final. An extension also holds up writes, which quick suspensions exist to prevent. |
| Tellings list the ranges that have dropped a holder | With a hundredth of the peers stalled, that is 3 KB for each of 384 jurors, from one volunteer. |
| Tellings list the dropped holders | 112 bytes in a calm, but 2 KB in the very outage that it is for. Lateness would make work. |
| **Each drop is named to one panel, which the holder's incarnation picks** (chosen) | It has no race, holds up no write, and spreads evenly. A drop costs 14 more datagrams, beside its telling and in less time. |

## The protocol

Names in capitals are rules of `tests/models/hearing.pml`, which holds in 1,986,948 states and fails without each.

1. An epoch lists each holder whose lease it ends, with the fence. Later epochs keep the entry until their proposer knows it to be named.
2. The first holder names it to one jury of that holder's panel, once the time has come. No write is saved before (WRITES_AWAIT_THE_NAMING, NAMED_TO_ITS_OWN_PANEL). A recovery's telling names everyone (RECOVERY_NAMES_EVERYONE).
3. An asker whose hearing has passed an answer's end asks that panel about the holder, after the answer (CLEARED_AFTER_THE_ANSWER). It needs a majority of each of the three juries to know of no drop as late as that end (CLEARED_BY_EVERY_JURY).
4. The holder asks the same every 1.5 s, and declines once it is not cleared. Nothing rests on that. It keeps a dropped holder from spoiling searches that another could serve.

Drops are kept in memory and never handed on. A juror vouches only for the time since it became one of that many voters, so any counted majority meets the one that was told. `juries.pml -DNAMED=1` holds for three and four voters, and fails if newcomers vouch too.

## Measured

In the simulator, four voters of one range among 150 peers were cut off for 25 s. That range is in most searches.

| | searches complete |
| --- | --- |
| holders decline without a lease | 9.9% |
| a jury vouches only for the time since its voters last changed | over 98% with one draw. With another it failed from second 17 on, when a cut-off voter of the panel was replaced |
| each juror vouches for the time since its own seating (kept) | over 98% |

With the other changes merged it fell to 97.4%, since hedges to the cut-off holders had left the askers too little to pay for a clearing. An asker's may now spend the account's last third.
A holder's own may not: when it did, a peer that had itself been cut off could not pay for its reads for 4 s after the heal, in 5 of 24 seeds of `Bursts`.

The second row was a wrong guess: we had taken a change of a panel's voters for rare, but a cut is just what causes one.

## The last holder's account

[At full size](full-size-again.md#faults-at-the-whole-load) 61 to 74% of the searches were complete through a cut, which is what the calculation gives without any of this. We first blamed the load alone.
[`starved_hosts --cut-off 8`](starved-hosts.md) then showed a second cause, on machines with room to spare. A holder whose team-mates are cut off spends its whole retry account on the writes that it passes on to them.
It could not pay for its own question for 9 to 15 s, and each try that it could not pay for lengthened its pause. The test above had too few publishes to show that.

Its question is now free until one has failed. That costs a peer on the small side at most 60 summonses, once.

| an eighth of 64 machines is cut off for 25 s | searches complete at the others, before | after |
| --- | --- | --- |
| machines with room, the two seeds in which a team lost its voters | 81%, 78% | **100%, 99.9%** |
| three further such seeds | | 100%, 100%, 99.7% |
| starved machines, six seeds | 37 to 94% | 27 to 94% |

**Beside starved machines it gains nothing.** The cut takes a peer from 33 to 52 datagrams a second, of which about 10 are votes, surveys and tellings. Over an eighth of the machines then queue, and a congested asker clears nobody.

**Publishes cannot be kept.** A team without a majority saves nothing, and a publish meets about 290 teams. By calculation a tenth cut off fails 57% of them, whatever the load. In the rig 83 to 91% failed where a team had lost its voters.

## What remains

- A team whose four holders are all cut off. For a tenth that is a calculated 1.3% of searches, and 0.13% with five copies, which cost a quarter more storage and a third more forwarded bytes. The fifth copy was not measured.
- A holder is cleared only while each jury of its panel keeps a majority from before the cut, and while the asker is not congested.
- The asker learns that panel's voters first, so such a search takes two more round trips.
