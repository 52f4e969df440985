# One peer that does not survive a power cut stops a network of five (not fixed)

**Found by** the tester of the record, a model, and known before as a limit. Five peers lose power and four return. Every request is `busy` until the fifth returns or an operator runs `mosaic recover`.

**No fix keeps the promise on two old disks.** Call the voters A to E, and compare two pasts.

1. All five lose power in epoch 7. A to D return on their own disks, and E never does.
2. In epoch 7, C and D are cut off and then lose power. A, B and E are a majority, so they decide epoch 8 and acknowledge writes in it. Then those three lose power. A and B return on disks from epoch 7, and E is late.

A to D have the same disks and hear the same in both. If they go on in the first, they go on in the second. They then decide epoch 8 again, and answer without its acknowledged writes, although only two disks are old and E's is sound.
Waiting longer does not tell the two apart, since E may be late by any time. Only someone who knows that no disk is old can, and `recover` is how the operator says so.

**Rejected.** Letting four of five decide after a wait, as the finder proposed. That trades this stop for a silent loss.

**What was mended.** The health [said `degraded`](degraded-while-all-is-busy.md) in this state. It now says `unavailable`, names the missing peer and points to `recover`, which reads all four disks and loses nothing unless they are old.

**Test.** `Stalls.APowerCutThatOnePeerDoesNotSurviveIsReportedAndARecoveryLosesNothing`.

**Cost.** None, since nothing was changed.

**Expected to fail.** `KnownStops.ALonePeerBesideAServerDoesNotReturnFromAPowerCut`, for a server beside three lone peers.
