# The health was good while a stopped hand-in kept reads `busy`

**Found by** the tester of recoveries, a model. A peer was stopped during its hand-in. For 30 s reads of its ranges were `busy`, and from about 9 s on all peers said `healthy`.

**Cause.** Holders keep a notice for 30 s, so that its sender may restart. The health knew only the sender's own flag, and holders said that they were mending only for rebuilt ranges.

**Fix.** A holder's row says `mending` while any part of its ranges is awaited.

**Cost.** A peer that has had a notice looks at its ranges once a second, as it does after a recovery.

**Test.** `AwaitedHandIn.ShowsInItsHoldersRowsUntilTheNoticeLapses`.
