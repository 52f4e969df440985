# `recover` shut out a survivor that it had not met since a power cut

**Found by** the tester of recoveries, a model. Two of 32 peers survived, and shared no range. `recover` ran 12 s after their start, and in 3 of 10 tries went on with one peer. The other's images were 404.

**Cause.** After a restart the directory is empty, and gossip tries remembered addresses at random, nearly all of them dead. The muster called only the directory's peers and those that configurations name.

**Fix.** A full muster also calls every address that any answering peer remembers, or has in its invite.

**Cost.** Up to 512 bytes in each first reply, beside the invite's addresses. A peer remembers 64 addresses, so among hundreds of peers a few survivors may know nothing of each other. The command therefore prints how many took part.

**Test.** `ForcedRecovery.CallsASurvivorThatItOnlyRemembers`.
