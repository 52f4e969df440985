# A disk handed nothing in if an empty folder had stood in at its address

**Found by** the tester of recoveries, a model. A range's holders died. One machine ran on an empty folder through `recover`, and then got its disk back.
In 5 of 5 runs it served its old records beside holders that lacked them, so one `GET` gave 200 or 404, and complete searches missed those images.

**Cause.** A copy was overruled only if the rebuilt range's history did not list its peer. That test also matches by address, as votes must, so the stand-in's place counted for a disk that nobody had read.

**Fix.** Only the peer's id shows that a recovery has read its disk. It costs nothing.

**Test.** `ForcedRecovery.OverrulesADiskAtWhoseAddressAnEmptyFolderHasStoodIn`.
