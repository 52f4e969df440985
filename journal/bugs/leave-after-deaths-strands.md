# `leave` just after some deaths took the quorum away

**Found by** the tester of the operator's tools, a model. Three of seven peers died, and a fourth was asked to leave 2 s later. Some ranges stayed `busy` for good.

**Cause.** The leaver lost its vote at once, while the dead kept theirs for 5 s more. So four live voters of seven decided on three live ones of six.

**Fix.** `ConfigDraft` knows who answered the survey, and its last step gives votes to such members, leavers included, until they are a majority and at least three.
Every path that takes a vote away ends in that step.

**Rejected.** Refusing to propose such a configuration. Every planner dismisses a leaver, so the dead holders would not have been suspended either, and if the
first holder was among them nobody would have unseated the dead. A holder would also have resigned before the refusal.

**Cost.** Such a leave takes some seconds longer.

**Tests.** `LeaveAfterDeaths.CostsNoQuorum`, for 4 to 9 peers and three delays.
Eight of its 15 cases failed without the fix.
