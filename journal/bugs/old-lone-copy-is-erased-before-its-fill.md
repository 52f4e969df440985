# The only copy outside one machine is erased before its fill, if it is over an hour old (open)

**Found by** a fixer, a model, in the simulator, while it fixed [a wider bug](returning-holders-erase-the-only-copies-elsewhere.md).

**How it showed.** All peers outside one machine are away for 70 minutes, and come back full, only one of them with a copy. It is made a holder, and erases that copy. Until the fill ends, which takes room, losing the large machine
would lose what the copy had. The health is not `healthy` meanwhile. Where two come back with copies, one is filled at a time, and the other keeps its own.

**Cause.** A fill only adds, and the other holders forget deletions after an hour. So such a copy would keep removed postings for good.

**No fix was built.** Keeping the copy would spread removed data whenever such peers return. Erasing it later only moves the gap. A fix needs a fill that also deletes what its source lacks.

**Test.** `Spread.TheOnlyOldCopyOutsideOneMachineStays` is expected to fail. `Spread.OneOldCopyOutsideOneMachineStaysWhileTheOtherIsFilled` passes.
