# Peers that fill up during a split stay full after removals

**Open. Found by** a tester of the fixes, a model. It breaks R17, R18 and D8, and needs no fault. 9d7d5af has it too.

**How it shows.** Three peers with `--max-disk 20MB` become full while a list is being split. A third of the 321 images are removed.
After 90 s a peer still holds 105,472 postings, where the remaining images have 64,200, `room_bytes` is 0, and all of 10 publishes are `busy`.
It showed in 6 runs of 10 with default options, also with half removed. With `--freeze-vocabulary` the same removals make room within seconds.

**Likely cause,** from the counts and not traced. A frozen list takes no removals: the tombstones go to its successors, and it keeps each removed posting until
it retires. The handover needs room for a second copy, takes what the removed records give back, and never ends. Nothing checks for room before a split, or calls one off.
Here the list is the whole store. A grown network, whose lists are smaller shares, should need fewer removals.

**No fix was tried:** it was found too late to check a change to the store. Start at `src/index/upkeep/handovers.cpp` and `word_policy.cpp`.

**Test.** `test_removals_make_room_in_peers_that_filled_during_a_split` in `tests/bugs/test_full_stores.py`, an expected failure.
