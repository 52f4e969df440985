# A publish took effect twice when its first holder was replaced

**Found by** the [simulated bursts](../bursts.md), in 1 of 1,560 with that fault. A replacement took over the publish's text, and ended its listing. The publish then listed the image again.

**Cause.** Its first try was stored, but the answer was lost with the epoch. It tried again under a new version, as if nothing had been stored.

**Fix.** A try that follows one which was cut short undoes no later ending, as with `unless_removed_after`. It answers `busy`.

**Cost.** That `busy`, in such a race only.

**Test.** `Bursts.EndAsSomeOrderWouldWhileAFirstHolderIsDeposed` failed at seed 6. `StaleHolder.DiesWithAWriteThatIsThenNotMadeAgainAfterARemoval` aims at it.
