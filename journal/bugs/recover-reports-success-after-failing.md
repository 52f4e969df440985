# `recover` could say "Rebuilt 0 ranges" when it had failed

**Found by** reading, while fixing [a survivor that was away](survivor-away-for-the-invitation.md).

**Cause.** `Dht::force_recovery` returned no ranges both when it gave up and when none was stuck, and the route guessed which from this peer's health. It also reported success at a peer that had not joined, and at one
that had lost its line during its surveys, to which every range seemed stuck.

**Fix.** The result carries the failure, which names the silent peer, and the route passes it on. A recovery calls all survivors again before it rebuilds, and once more afterwards.

**Cost.** Those two rounds of calls, each of which waits up to 15 s for a peer that has fallen silent. One that dies during them fails the command, even if it holds none of the stuck ranges.

**Tests.** `ForcedRecovery.ChangesNothingIfASurvivorMissesItsInvitation`, `.FailsAtAPeerThatHasNotJoined`, `.OfAFewRangesRebuildsNoneAtAPeerThatLosesItsLineMeanwhile`, `Peers/CutOffRecovery.*` and
`test_a_restart_does_not_revive_an_invitation`. I saw the third fail without the call before the rebuilding. The others read the new result, so they cannot run on the former code.
