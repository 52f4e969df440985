# `leave` beside two full peers neither ended nor refused

**Found by** the tester of the operator's tools, a model, on real peers.

**How it showed.** Two of five disks were full, and one of the other peers was told to leave. After 60 s the command had printed nothing, and 9 to 25% of publishes were `busy`. It showed in 3 of 3 runs.

**Cause.** `reason_to_stay` counted full peers among the three that must stay, though they take no further range.

**Fix.** `leave` is refused if, for one of the peer's ranges, the other holders and the peers with room are fewer than three. Counting only peers with room would also have refused a leave among four peers that are all 76% full, which works.

**Not covered.** If the full peers still hold every range of the leaver, it leaves, and publishes then depend on their room. The health says so.

**Test.** `test_leave_is_refused_until_three_others_have_room`.

**Cost.** None.
