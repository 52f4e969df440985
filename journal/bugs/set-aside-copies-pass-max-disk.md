# Set-aside copies take room beyond --max-disk

**Open.** Version 0.5.0 has it too.

**Found by** a tester, a model, who saw about 40% more than the limit.

**How it shows.** A full peer rejoins, and sets its records aside. Its store can then fill again before they are handed in. With a limit of 2 MiB and images of 100 descriptors, the folder has 2.3 MiB.

**Cause.** `StoreFiles` counts only the store's own files.

**No fix was tried.** If they counted, a full peer could lack the room to hold what it hands in, and among three peers the hand-in could never end.

**Test.** `FullPeer.KeepsToItsLimitBesideTheRecordsThatItHasSetAside` expects the failure.
