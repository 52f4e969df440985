# Whom `recover` calls

**The problem.** One peer called all others four times or more, and gave up if any that had answered fell silent. By a review's estimate a round over 60,000 peers takes 18 s, and with 900 leaving an hour about 1% of rounds pass.

| option | outcome |
| --- | --- |
| Find the stuck ranges from the directory, and call only their holders. | Rejected. A range whose holders all run, but have restarted and lost two witnesses, looks sound there, and could never be recovered. Routes name no witnesses either. |
| Call all as before, and forgive the silence of those that are not needed. | It mends the failures, and keeps the cost. |
| **Call all once, and have each name the ranges that it knows.** | Chosen. |

Later rounds go to the peers that know an unserved range, those that still had a promise from an absent peer, and those that are to hold an empty range. Only their silence ends the recovery.
A copy that is missed all the same is [handed in](hand-ins.md) later. So is one of another rebuild than the range's, which used to be merged by version.

The first round still costs in proportion to the network. A recovery of half of the ring calls everybody in every round, since all must take the new root.

**Test.** `ForcedRecovery.NeedsOnlyOneAnswerFromPeersWithoutAPartInTheStuckRanges`, on 120 simulated peers. Nothing was measured on a large network.

## Not calling all, after all

That first round is 60,000 calls, and the caller keeps every answer. The objection to the directory was that it can miss a stuck range. That is harmless if calling everybody remains the fallback.

Above 512 peers, one wave of calls, a recovery first takes the ranges that have a stalled holder or under three live ones. It calls their holders, the 48 peers that follow each on the ring, whomever their configurations name, and 64 peers at random.
It goes by those answers only if all of this holds, and otherwise calls everybody:

| condition | why |
| --- | --- |
| It found a stuck range | The operator has seen something that the directory does not show. |
| A member knows each range's latest epoch, and each set of its history has a fresh copy | A stranger may have the last copy, or be serving the range. |
| 56 of the 64 answered, and at most a sixteenth of the ring is suspect | On the small side of a partition only a few ranges look stuck at first. Rebuilding those without a new root would overrule the living network. |
| No peer of another mark was heard | Its disk may be needed. |

`AmongHundreds.*` has 560 simulated peers. With a holder and three witnesses dead, the musters took 147 datagrams, where calling all takes 722. By design the count does not grow with the network.
A team that dies whole still costs the full round, and a range that is stuck without looking so needs a second run.
