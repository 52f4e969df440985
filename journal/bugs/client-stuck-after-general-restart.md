# A client that outlived a restart of all holders kept their old entries

**Found by** the tester of large networks, a model. Where addresses had changed, every publish at the client was `busy` for good.

**Cause.** Each run starts with stamp 1, so an ended run's entry can outrank the present one's. Its owner outbids it on hearing of it, but only the client still had it, and nobody fetches from a client.

**Fix.** A client that turns down a live entry of another run passes its own on as news. It does so after the merge, since news is never sent back to the peer that caused it.

**Rejected.** Keeping the stamp in the data folder. It would go back with an old disk.

**Cost.** The stale entry is believed by others until its owner has answered, as after any other restart.

**Test.** `Directory.AClientThatOutlivesARestartOfAllLearnsTheNewRuns`, which fails without the fix.
