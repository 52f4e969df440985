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
