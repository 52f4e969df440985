# In a few seeds, a slow peer kept a publish from being acknowledged

**Found by** a campaign of new simulator seeds at 5c0cdb8: seed 311197, and 320111, 320217 and 320327 with `--uneven`. The check of progress failed while one peer or machine was slow. Nothing was lost or wrong.
The uneven ones had [another cause](lossy-large-machine-closes-a-sound-door.md). Build 9d7d5af fails seed 311197 too.

**Cause.** The storm before had left the memory of [a common stall](K12-slow-holder-after-a-stall.md). A holder on a thin line then had to have strikes for 12 s, and its lease took 3 s more.
Of those 12 s, 8 were only the time for which one strike is remembered.

**Fix.** A holder notes when a count of strikes last grew. Strikes that still come 4 s after the first, or twice the remembered stall, cannot be from one stall. The same holders are suspended as before, 8 s sooner.

**A wrong turn.** Log lines added for the tracing changed the seeds' course, since the simulator charges for each reading of the clock and times faults by log lines. We had to print past both.

**Test.** `Suspension.AStallOfAllDelaysTheVerdictOnALateHolderByAFewSecondsOnly`, which fails without the fix.

**Cost.** None known.

Seed 430082, with partial searches, had [another cause](bad-line-gets-sound-holders-suspended.md).

**Still open:** seed 7008972 of `--uneven`, at `cd1d786`. One of four remaining peers took 0.7 to 1.5 s to sync, and after 12.6 s it had been suspended nowhere. The cause is not known, and no test shows it.
Publishes kept their limit in 12 runs of `slow_disk --peers 4`, in 150 seeds of `--peers 4 --only-slowness` and in 119 of `--uneven --only-slowness`, all at `160ebfb`.
The seeds 7000326, 7010420 and 7001921, which were reported with it, pass at `cd1d786`.
