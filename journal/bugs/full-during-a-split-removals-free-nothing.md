# Peers that filled up during a split stayed full after removals

**Found by** a tester of the fixes, a model. It breaks R17, R18 and D8, and needs no fault. 9d7d5af has it too.

**How it showed.** Three peers with `--max-disk 20MB` became full while a list was being split. A third of the 321 images were removed.
After 90 s a peer still held 105,472 postings, where the remaining images had 64,200, `room_bytes` was 0, and all of 10 publishes were `busy`.
It showed in 6 runs of 10 with default options, also with half removed. With `--freeze-vocabulary` the same removals made room within seconds.

**Cause.** A frozen list took no removals: the tombstones went to its successors, and it kept each removed posting until
it retired. The handover needs room for a second copy, took what the removed records gave back, and never ended. Nothing checked for room before a split.

**Fix.** There are two.

1. Once its successors have a tombstone, the writer also sends it to each frozen list on its way, past the guard. That frees the posting's space, and spares its copy. If this write fails, all is as before.
2. A first holder begins no split unless it has room for twice its likely share of the copy. With over eight times as many peers as the word has holders it does not look, since a split then mostly relieves it.
   That alone [kept a long list from ever splitting](full-network-never-splits-after-peers-join.md), so the other peers' room now counts too.

The first alone would not do: in the test's store, two thirds of the list and their copy are still more than fits.

**Not taken.** Calling a handover off would have to take back what was published to the successors. Deleting each part once it is copied would make the successors the only source before the word has retired, which `recover` and the lookups do not expect.

**What remains.** A first holder that has room asks nobody else. Where another holder is much smaller and cannot be replaced, or publishes outrun the copying, a split can still stick, until so much is removed that the rest of the list fits twice.

**Cost.** The lists of a small network that is nearly full grow on unsplit, hot ones too. A removal during a handover takes one more write.

**Tests.** `HandoverTest.RemovalsShortenAFrozenList` and `test_removals_make_room_in_peers_that_filled_during_a_split`, which failed without the fixes.
