# A catalogue could not be listed once round trips reached 200 ms

**Found by** the tester of the fixes to leases, a model. The fix of the [frozen clock](K6-frozen-clock-serves-removed-image.md) caused it.

**How it showed.** Among five idle peers with round trips of 250 ms, `GET /v1/listings` of 20 listings was always `busy`. Build 9d7d5af worked up to 400 ms.

**Cause.** A small catalogue needs all 256 shards, which were read in 13 rounds of 1, 2, 4 and up to 32. Confirming each round made that 26 round trips, within 5 s.

**A first fix** made the rounds grow fourfold, which only moved the wall back to 400 ms.

**Fix.** At its deadline a page ends with the shards that it has read, and gives `next`. Only a page that has read none is `busy`. Each round is also as wide as the items
so far suggest, up to 128 shards, so a small catalogue takes three rounds.

**Cost.** A lost range shows as one short page, at the deadline, before the `busy`. A page may be empty and still have a `next`, as it could before among many tombstones.

**Tests.** `test_a_small_catalogue_can_be_listed_across_continents` and `test_a_catalogue_that_cannot_be_read_in_time_comes_in_shorter_pages`. Each failed without its fix.
