# Ranges never moved a copy to a region that they lacked

**Found by** the testers of large networks and of replication, both models, independently. After peers of a second region had joined, up to nine ranges in ten stayed in the first.

**Cause.** Regions only ranked candidates when a holder was being chosen anyway. What made a range look for a better place was a shared machine alone.

**Fix.** The directory counts regions, and a range looks while its [spread](cooled-range-on-one-machine.md) is below the network's. It takes a candidate if that raises the spread.

**Cost.** A small region gets a copy of every range, and every write waits for the way there. Only the 768 peers nearest a range are searched for regions, so that one
peer with a mistyped region is not given the whole of a large network. Ranges that cannot find a region ask 18 peers once a minute.

**Tests.** `Spread.EveryRangeGetsACopyInANewRegion` and `mosaic-simulate --uneven`.
The test failed without the fix.
