# What was kept of the work after 0.5.0

## The problem

A line of work from `f5658c8b` to `f8c74114` never passed CI. It mixed fixes, features and changes for speed, and only its final tree survives, without its commits.
One of the two tests that it failed was [traced only later](bugs/publishes-stay-busy-after-a-bulk-removal.md), and its author suspected the new rule of the door and the dates.

| option | why, or why not |
| --- | --- |
| Take it whole, and mend the two tests | Its bundles, dates and archive frames change level 1, which 0.5.0 has released. Those peers could not work beside it. |
| Drop it | It has seven fixes, and the only record of 12,000 peers on separate machines. |
| **Take the fixes, their tests and the journal** | Chosen. The rest is in [experiments/left_out](experiments/left_out), as differences from the commit that added this entry. |

## Kept

| bug | test |
| --- | --- |
| [a vote waits a whole lease](bugs/vote-waits-a-whole-lease.md) | `VoteRules.ProposerThatEndsNoLease…` |
| [one silent peer stops a large founding](founding-without-stragglers.md) | `Founding.OfALargeNetwork…` |
| [a holder begins 20,000 handovers at once](peer-memory.md#the-peak-while-words-arrive) | `MissedRetirements.HoldersThatLackThousands…` |
| [four races](bundled-votes.md#what-the-new-timing-uncovered): of leavers, of a level with a handover, of a sleeper's return, and of a dead peer that owes records | The four older tests that are named there. They failed only with the bundles' timing, so **no test now fails without these fixes** |

So are the expected failures `KnownStops.*` and `Tickets.StayUsedUpAtASponsorOnAnOldDisk`, a test of negative round trips, and [two stricter tests](changed-tests.md).

## Left out

| patch | has | why not |
| --- | --- | --- |
| `door_hubs_and_bundles` | [the door and hubs under faults](publishes-through-faults.md), [bundled votes](bundled-votes.md), [splits in an outage](fewer-splits.md), fewer wake-ups | Speed. The rules were timed only together, and one failed a stress row for a cause that nobody traced. |
| `profiles_dates_and_blocks` | [profiles and dates](profiles-and-dates.md), [blocks in backups](blocks-in-backups.md) | The first are features. The last fixes a real leak, but `mosaic backup` of 0.5.0 takes its frames for damage. It needs a form that old readers pass over. |
| `ids_on_arm` | [WebP, and refusals on Arm](ids-on-arm.md), quicker kernels | It changes ids that 0.5.0 gave on Arm, so it belongs in a new version of the features. `webp_scaling.cpp` followed libwebp's source, and is not kept. |
| `shorter_manual` | [the manual in four pages](manual.md) | It describes the features above. |

The figures of [the first](trial-step-a.md#later-runs) and [second step](trial-step-b.md) of the trial were taken with the first patch, so they do not describe today's peers.
