# A copied folder that cannot reach its original never stops (open)

**Found by** the tester of replication, a model, on real peers. After 70 s both ran under one id, and had taken each other's seats for 45 epochs or more.

**Cause.** `DoubleWatch::watch` asks the other run for its age directly, and does nothing without an answer.

**Not tried.** Asking through a third peer.

**Test.** `test_a_copy_that_cannot_reach_its_original_stops_too` is expected to fail.
