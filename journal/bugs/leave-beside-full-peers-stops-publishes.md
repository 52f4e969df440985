# `leave` beside two full peers neither ends nor refuses

**Open.**

**Found by** the tester of the operator's tools, a model, on real peers.

**How it showed.** Two of five disks were full, and one of the other peers was told to leave. After 60 s the command had printed nothing, and 9 to 25% of publishes were `busy`. It showed in 3 of 3 runs.

**Cause.** `reason_to_stay` and `Plan::may_resign` count full peers among the three that must stay.

**Not yet tried.** Count only peers with room.

**Test.** None.
