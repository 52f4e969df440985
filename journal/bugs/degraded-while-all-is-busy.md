# With no quorum after a power cut, the health was `degraded` or `healthy`

**Found by** the tester of the operator's tools, a model. Four peers of five came back, and every request was `busy`. The status said that everything worked.

**Cause.** Copies are counted from routes, and a restarted peer publishes its stored ones. Only holders with a whole copy could declare a stall, and after a restart there is none.

**Fix.** Every member can. One that is not readmitted within its first lease surveys the range, by [the rule for broken paths](broken-path-makes-all-unavailable.md), and names the members that it is waiting for.
In a large network it first checks that it reaches most peers, as a holder [without a quorum](lost-quorum-not-reported.md) does.

**Wrong at first.** A restarted peer counted from its very start. It is readmitted only after 3 s by design, so by reading, every ordinary restart would have raised the alarm for a moment.

**Left.** A client that started after the power cut says `unavailable`, but cannot name a missing peer that held no copy, since it has never heard of it.

**Cost.** Restarted members that are not readmitted send surveys too, at the pace of [that rule](broken-path-makes-all-unavailable.md). Their traffic was not measured.

**Tests.** `Stalls.APowerCutThatOnePeerDoesNotSurviveIsReportedAndARecoveryLosesNothing` and `Stalls.AQuorumThatALargeNetworkLostInAPowerCutIsReportedEverywhere`, which fail without the fix.
