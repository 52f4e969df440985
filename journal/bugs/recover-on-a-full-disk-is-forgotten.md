# A survivor whose disk had no free byte forgot `recover` at its next start

**Found by** a tester of the fixes, a model. `recover` succeeded at the full peer. After a restart the two survivors turned each other away, and a second `recover` lost 3 to 7 of 40 images.

**Cause.** Nothing checked that the invitation to the new root had reached the disk.

**Fix.** That of [survivor-away-for-the-invitation](survivor-away-for-the-invitation.md): nothing is rebuilt unless every survivor, the recovering one included, has synced its invitation.

The new root itself is [awaited too](restart-revives-an-unfinished-recover.md).

**Cost.** A survivor with a full disk blocks a recovery of half of the ring.

**Tests.** `test_a_recovery_fails_and_loses_nothing_while_a_survivors_disk_is_full`. The tester's version, which lost images in 3 of 3 runs, needed the first `recover` to succeed. This one needs it to fail, and the one after making room to lose nothing.
