# A restart revives the invitation of an unfinished `recover` (open)

**Found by** a tester of the fixes, a model. Of seven peers four went down. One survivor ran `recover`, and was cut off after it had invited the other two. Later all others were started afresh, and acknowledged writes.
When the first returned 5 s after those, the two deserted to it. In 5 of 7 runs acknowledged images were missing and removed ones were back. Returning 40 s later did no harm.

**Cause.** The [fix for a survivor that restarts](unfinished-recover-splits-network.md) keeps invitations on disk. `Lineage` gives them another 30 s at each start, and only then looks whether the peer's ranges work.

**Not fixed.** Looking at once after a start was considered and not tried. It would narrow the window without closing it, and would shut out a survivor that restarts during `recover` while its own ranges work.
A sound fix ends the invitation, on disk, before a peer that was held up serves again under the old root.

**Test.** `test_a_restart_does_not_revive_an_unfinished_recover`, which fails only sometimes.
