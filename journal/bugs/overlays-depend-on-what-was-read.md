# With bare descriptors, two shared parts hide copies from a complete answer

**Open.** 0.5.0 has it too.

**Found by** the tester of the fixes to searches, a model, on real peers.

**How it shows.** 150 weaker copies of a small part hide its best copy, once three images have another part of the query. And with 12 and 100 sharers of two parts, `k=1` and `min_score=0.5` gave no result for 8 of 24 queries, where `k=200` had copies.

**Cause,** by reading. `Verdicts::weigh_overlays` counts sharers among the records that happen to have been read. It takes a crowd for an overlay, and a search follows no crowd of overlays.

**Not yet tried.** Count sharers by the lookups' hits, or follow a crowd whose members were copies before they lost that verdict. Either changes the ranking, and needs recall and false copies measured.

**Tests.** The last two of `tests/system/test_crowded_images.py` are expected to fail.
