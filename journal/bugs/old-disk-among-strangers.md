# An old disk that knew none of the present peers kept a small network from restarting (open)

**Found by** a fixer, a model, as `mosaic-simulate --seed 77 --wide`. Five voters restarted, one on a disk from the founding. Its fellows of that time had since died or been wiped. Nothing became ready.

**Cause.** All five must vote after a restart of all. The old disk takes an unconfirmed lineage only from a peer that it works with, since strangers may be latecomers that a restore has missed.

**Not fixed**, and no fix was tried. `Restore.LatecomersThatStartFirstChangeNothing` requires a restored folder to turn four such strangers away, and the old disk cannot tell the two cases apart.

**The way out** is `recover` at a peer with the later past, [which the old disk then follows](recover-at-a-latecomer-gives-up-old-disks.md).

**Cost.** None, since nothing was changed.

**Tests.** `Lineages.AnOldDiskThatKnowsNone…` has the stop as an expected failure, and checks that the way out loses nothing.
