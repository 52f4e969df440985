# On two machines, the one that returns erases the only other copy before its fill

**Found by** the tester of suspected bugs, a model, on real peers. [The floor](../floor.md) had listed it as a cost.

**How it showed.** Four peers shared a machine, and a fifth returned after nine days over a thin line. The large machine was lost 8 s later. After `recover`, 171 to 179 of 200 images were gone, though all had been on the fifth's disk.

**Cause.** A stale copy that is the only one outside a machine was kept only under a floor, or among three machines.

**Fix.** Every network keeps it, and fills on top. Stores forget only the tombstones of postings, so the fill still brings every removal of a record.
Setting the copy aside until the fill ends would leave no dead postings, but needs room for two copies and a second store.

**Cost.** Postings of images that were removed over a day before the return stay in that copy. No search returns them, and those that meet them delete them. This was not measured.

**Limit.** An old copy must not keep a peer too full to be made a holder again. So without a floor, a peer that is no holder still erases a range that is larger than its remaining room, or that has done without it for 15 minutes of one epoch.

**Test.** `WithoutAFloor.TheOnlyCopyOutsideOneMachineStaysDuringItsFillHoweverOld`, which failed without the fix. `WithoutAFloor.TheOnlyCopyOutsideOneMachineStaysOnAFullPeer` shows the limit, and is expected to fail.
