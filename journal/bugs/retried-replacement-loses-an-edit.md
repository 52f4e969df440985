# A replacement that was retried in a new epoch lost the texts that it was to take over

**Found by** the simulator's wider runs, at seed 4.

**Cause.** It read its own first try from a holder that had it, and so took the old listing for replaced already. It counted on the first holder to hand over that try with its texts,
but the new first holder had never stored it.

**Fix.** A replacement no longer reads its own image's listing. It goes by the one that the first holder has handed over, or none, and the first holder checks just that when it takes the write.

**Cost.** None. It saves one read.

**Test.** `OverlappingWrites.AReplacementTakesOverTheTextsThoughOneHolderHasAnEarlierTryOfIt`, which failed before the fix.
