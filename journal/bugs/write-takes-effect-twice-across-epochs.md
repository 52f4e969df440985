# A publish took effect twice when its first holder was replaced

**Found by** the [simulated bursts](../bursts.md), in 1 of 1,560 with that fault. A replacement took over the publish's text, and ended its listing. The publish then listed the image again.

**Cause.** Its first try was stored, but the answer was lost with the epoch. It tried again under a new version, as if nothing had been stored.

**Fix.** A try that follows one which was cut short undoes no later ending, as with `unless_removed_after`. It answers `busy`.

**Cost.** That `busy`, in such a race only.

**Test.** `Bursts.EndAsSomeOrderWouldWhileAFirstHolderIsDeposed` failed at seed 6. `StaleHolder.DiesWithAWriteThatIsThenNotMadeAgainAfterARemoval` aims at it.

## After two changes of epoch

**Found by** the tester of the operator's tools, a model, on real peers. A second holder was paused, and 20 of 34 removals of publishes that were still unanswered were undone, in three runs. Version 0.5.0 has it in a wider form.

**Cause.** Each try that was cut short overwrote the note of the one before. The second had taken its version after the removal, so the third was allowed to undo that.

**Fix.** The publish keeps the first try that was cut short since its last saved one.

**Cost.** A publish whose first try was lost and whose second was stored can be `busy`, if both were cut short.

**Test.** `StaleHolder.NorIfTheNextTrysEpochEndsToo`. With the fix, all 33 removals of a run of the tester's script stood.
