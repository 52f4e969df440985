# A catalogue could not be listed once round trips reached 200 ms

**Found by** the tester of the fixes to leases, a model. The fix of the [frozen clock](K6-frozen-clock-serves-removed-image.md) caused it.

**How it showed.** Among five idle peers with round trips of 250 ms, `GET /v1/listings` of 20 listings was always `busy`. Build 9d7d5af worked up to 400 ms.

**Cause.** A small catalogue needs all 256 shards, which were read in 13 rounds of 1, 2, 4 and up to 32. Confirming each round made that 26 round trips, within 5 s.

**Fix.** The rounds grow fourfold, up to 128. Six of them take 12 round trips, one fewer than before the confirmations.

**Cost.** The last round of a page may read about three times the listings that the page needs, where it was as many again. That is by reasoning, and was not measured.

**What remains.** The same wall stands at over 400 ms, as it did before. Ending the page early at the deadline, with `next`, would remove it. That was not tried.

**Test.** `test_a_small_catalogue_can_be_listed_across_continents`, which failed without the fix.
