# A survivor that missed only the second round of `recover` was counted on and shut out

**Found by** a tester of the fixes, a model. Of five peers three died, and one survivor was away for 7 s during `recover`. The command succeeded, and the two survivors turned each other away.
A second `recover` lost 7 of 40 images.

**Cause.** The [fix for an unfinished recovery](unfinished-recover-splits-network.md) moved the invitation to the muster's second round, but a peer still counted as present by the first.
A peer also replied before its invitation was on disk.

**Fix.** A peer replies to an invitation once it is durable. The second round waits 15 s, and nothing is rebuilt unless every peer of the first has replied.
Dropping the silent peer instead would lose what only it holds.

**Failed attempts.** The refusal was `busy` at first, and then `forbidden`. The command repeats both by itself, and so went on without the silent peer. It is now `bad_request`.
It also went by the peer's own stalled ranges, and a peer with a full disk reported none.

**Cost.** One survivor that cannot sync its disk blocks `recover` until it has room or is stopped.

The route still [guessed whether a recovery had failed](recover-reports-success-after-failing.md).

**Tests.** `ForcedRecovery.ChangesNothingIfASurvivorMissesItsInvitation`, `test_a_survivor_may_be_away_for_a_while_during_a_recovery` and
`test_a_recovery_fails_and_loses_nothing_if_a_survivor_stays_away`. The tester saw the second fail in 4 of 4 runs before the fix. No test cuts the power between an invitation and its sync.
