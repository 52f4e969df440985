# After a full disk was freed, the store could need a second retry

**Found by** a tester, a model: the store took writes again after up to 16 s, though it retries every 8 s.

**Cause.** Each retry starts a new log. One whose flush fails never syncs that log, so nothing learns that its appends failed. The file stayed among the unsynced ones, and the first retry with room failed on it.

**Fix.** A retry abandons the log of the one before. Nothing in that log was acknowledged, the retry saves everything again from memory, and it already removed the file.

**Cost.** None.

**Test.** `StoreSync.TheFirstRetryAfterAFullDiskIsFreedSavesEverything`, which also cuts the power afterwards. I saw it fail without the fix.
