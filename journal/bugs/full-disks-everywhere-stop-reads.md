# Reads stop when the disks of all peers fill during publishes

**Open.** Version 0.5.0 has it too.

**Found by** the tester of the operator's tools, a model, on real peers.

**How it showed.** Five peers shared a disk, which another program filled to its last block during publishes. No peer restarted. After 35 s, 8 to 47% of the reads of old images were `busy`, as many searches were `partial`, and `mosaic backup` failed. The health spoke only of publishes. It ended once there was room.
It showed in 3 of 5 attempts. With 100 MiB left free it showed in 0 of 4, and with only some peers on the full disk in 0 of 24.

**Cause,** by reading. A change of holders passes its first phase while the logs' zeros still take a vote, and the second cannot be saved. `Acceptor::vote` keeps the accepted value though its sync has failed, so `Replica::stands_by` refuses leases. Nothing takes the value back.

**Not yet tried.** Propose nothing that ends leases while the survey shows too few voters that can sync.

**Test.** None. It depends on the moment at which the disk fills.
