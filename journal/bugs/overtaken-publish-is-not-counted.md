# A removal does not count a publish that it overtakes

**Open.**

**Found by** a tester's bursts on real peers, in about 10 of 2,060. A publish got 200, and a racing removal `removed: 0`. Nothing was listed afterwards.

**Cause.** The listing has the lower version, but arrives after the tombstone. The removal may have been answered by then.

**Tried and undone.** The first holder refused such a listing, which then took a new version. The answers fit an order then. But a publish that began before an acknowledged removal brings the picture back after it, which four older tests forbid. A count that is too low does less harm. Answering the publish `busy` ends the same way, since clients repeat it.

**Test.** `test_a_removal_counts_a_publish_that_it_overtakes` is expected to fail.
