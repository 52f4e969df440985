# One broken path made every peer `unavailable`

**Found by** the tester of replication, a model. Two holders could not reach each other. Every request succeeded through detours, while all five peers said `unavailable`, and the two called each other gone.

**Cause.** A holder declared itself stalled on its own evidence alone: a fellow holder that left its heartbeats unanswered.

**Fix.** Its own evidence now only makes it survey the range. The range is stalled if no holder that answers has a lease, or if some holder neither answers nor is heard by a serving one.
A holder that others hear is not counted as gone. The two ends say `degraded`, and name the path. The same rule mends [the opposite mistake](degraded-while-all-is-busy.md).

**Rejected.** Asking only whether the survey finds a quorum. One dead holder of three leaves a quorum and takes no writes, and a peer with several broken paths finds no quorum in a range that works.

**Cost.** A new field in `SurveyReply`. While something seems held up, a peer surveys up to four ranges every 2 to 5 s.

**Tests.** `Stalls.BrokenPathsAreNoStallAndAreNamed`, which fails without the fix, and `Stalls.ARestartOrADeathThatTheNetworkSurvivesIsNoStall`.
