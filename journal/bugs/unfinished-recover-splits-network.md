# A peer that lost its line during `recover` later tore the recovered network in two

**Found by** the second tester of the operator's tools, a model. The others ran `recover` again and worked on. When the first peer returned, in half of the runs the old peers deserted to it, and acknowledged images were gone.

**Cause.** An invitation to a new root was on disk and never ended. Of two roots the higher won, and both were random.

**Fix.** A recovery asks for the highest invitation first, and draws a higher root, so the later of two always wins. It invites only in its second round, and so only peers that it has heard.
An invitation ends once 30 s have passed and the peer's ranges all work, which covers a network that goes on without a second recovery.

**A failed attempt.** At first it ended after 30 s or with the run. A tester of the fixes, a model, restarted a survivor during `recover`. It was turned away, and a second `recover` lost what only it held.
`ForcedRecovery.TakesInASurvivorThatRestartsMeanwhile` covers that.

**A second gap** is in [survivor-away-for-the-invitation](survivor-away-for-the-invitation.md).

**A third** was that a peer worked while it was invited. [Its fix](restart-revives-an-unfinished-recover.md) replaced the 30 s.

**Cost.** `MusterReply` has a new field.

**Tests.** `ForcedRecovery.ThatWasCutOffTakesOverNothingWhenItReturns` and `test_an_unfinished_recover_does_not_take_over_a_later_one`.
I saw the first fail on the code before the fix.
