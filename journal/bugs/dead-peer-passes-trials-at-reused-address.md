# A dead holder kept its place and its vote once another member had its address

**Found by** the tester of replication, a model. Ranges stayed at three copies, and the next restart of all peers waited for the dead voter for good.

**Cause.** A call goes to an address, and whoever listens there answers. Trials and probes credited that reply to the run that was called. Heartbeats were merged by address, so only the first of two members there was ever timed.

**Fix.** A reply is evidence only of the run that sent it. It is still returned, since heartbeats learn of restarts and epochs from it. Each run gets a heartbeat of its own.

**Cost.** One more heartbeat a second while two members are named at one address.

**Tests.** `ReusedAddress.ADeadHolderIsReplacedAndLosesItsVoteThoughAnotherMemberAnswersThere`, which fails without the fix, and the mutation `another-run-passes-trials`.
