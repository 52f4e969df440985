# `cluster up` took another cluster's peers for its own

**Found by** the tester of the operator's tools, a model.

**How it showed.** It said "3 peers are ready" when all three had exited, since another cluster had their ports.

**Cause.** It believed whoever answered, and looked at its own processes only while nobody did.

**Fix.** It starts nothing if a program answers in the place of a stopped peer, and checks its processes after the last answer too.

**Rejected.** The token proves nothing against a copy of the same cluster. A test for free ports would refuse a restart just after a kill.

**Cost.** None.

**Test.** `tests/end_to_end/test_cluster.py`: `test_up_does_not_take_another_clusters_peers_for_its_own`. It failed before the fix.
