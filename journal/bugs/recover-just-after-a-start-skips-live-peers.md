# `recover` just after a start never asked some running peers

**Found by** a tester of the operator's tools, a model. A peer had been off while two others joined, and ran `recover` as soon as it answered HTTP. The command succeeded and shut the two out.
20 to 38 of 100 acknowledged images were missing, in 5 of 5 runs.

**Cause.** The muster listed the peers once, from a directory that gossip had not filled yet.

**Fix.** It repeats, up to four times, while the directory or a configuration in an answer names an address that it has not asked.

**What remains.** A peer that starts only after it was asked counts as missing. The same tester also saw [`recover` across broken paths](recover-across-broken-paths.md) go wrong.

**Cost.** Up to 3 s more for each pass that names a dead peer, and one more call to every survivor.

**Tests.** `ForcedRecovery.JustAfterAStartAsksThePeersThatHaveJoinedSince`, which I saw fail without the fix, and the tester's `test_a_recovery_soon_after_a_start_asks_every_running_peer`.
