# A peer that kept crashing soon after its start stopped every publish

**Found by** the tester of replication, a model. One of seven peers died 2 s after each start. No publish was acknowledged for as long as that went on.

**Cause.** Each new run proposed its own readmission at once. Its start counts as a promise of 3 s, so the voters waited that long and held back their own proposals.
The next run outbid it and began the wait again.

**Fix.** For its first 3 s, a run that takes over a holder's seat proposes nothing, and its replies to surveys do not count. The others suspend the
dead run as usual. A restarted peer also offers no room in that time, or it would be recruited again once it had been replaced.

**Rejected.** Only holding back its proposals. The others would then readmit each run, and wait 3 s after each death.

**Failed attempt.** At first the others never waited for such a run. A plain restart beside a suspended holder then had the range copied to a new peer. They now wait up to 4 s if fewer than three holders would be left.

**Also found.** A leaver is listed as gone, so its own survey did not wait for its own reply, and a busy one never saw that it was leaving. The new timing made
`Placement.ALeaversRangeIsCopiedGentlyWhileSearchesQueue` show that.

**Cost.** A quick restart may take two epochs instead of one, and a suspended holder that restarts returns 3 s later. A peer whose runs last over 3 s still holds up writes for 3 s at each death.

**Tests.** `Voters.APeerThatKeepsCrashingSoonAfterItsStartHoldsUpWritesOnlyOnce`. `VoteRules.ProposerReportsAResignationOnlyOnceItHasHeardOfIt` needs a proposer that has just
started, so its real peer is now a witness.
The new test failed without the fix.
