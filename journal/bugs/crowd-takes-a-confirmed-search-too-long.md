# A search for a few dozen copies ran out of time over long paths

**Found by** the simulator: wide seed 3 in CI, and then 5 of 150 new wide seeds, had a `partial` search in a settled network. No release had it.

**Cause.** Two fixes met. A search now [reads every copy](../reading-the-crowd.md), and [each round is confirmed](../confirming-again.md).
The two seeds that we traced took about 0.4 s a round: lookups, twins, more records, and then two widenings, from 4 hits to 24 and to 144.

**Fix.** The crowd's lookups are widened beside the last records, and by six times the copies that are known.

**What remained.** Four such rounds still passed the default 2 s over longer paths, and the answer was then `partial`. Since the [juries](../juries.md), lookups are not confirmed.

**Test.** Only the wide seeds, which any change draws anew. Those five pass, and so did the 200 new ones from 9100201.

`CompleteAnswers.HundredsOfCopiesAreReadInTimeFromAcrossTheWorld` now passes too, with 600 copies and round trips of 250 ms.
