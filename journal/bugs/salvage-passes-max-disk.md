# Mending a damaged tree took a store past `--max-disk`

**Found by** a tester of the fixes, a model. It breaks Z8.

**How it showed.** One bit was flipped in a `.cells` file of a full peer with `--max-disk 20MB` and one list. At its next start the store briefly took 28.2 MB (2 runs of 2).
9d7d5af reached 20.7 MB, so our later work on salvage had made it worse. No data was lost.

**Cause.** Every segment of a list whose tree was damaged counted as damaged. All their rows went into a tail in memory, at 130 bytes each, and one checkpoint
wrote them again with no check for room, while the old files were kept.

**Fix.** Such a segment is sound, and stays where it is. At the start it makes itself one cell in memory, as if its tree were untrained. Training and merges then replace it
like any outdated segment, a 64th of the limit at a time. A segment that really is damaged is still salvaged, and is no larger than that.

**Cost.** Until then a posting takes 20 bytes of memory, and a lookup scans the whole list. A full store does not train, so there that lasts until it has room.

**Tests.** `SmallStore.KeepsWithinItsLimitWithoutItsTrees` and `test_a_store_keeps_within_max_disk_after_a_flipped_bit_in_a_tree`, which failed without the fix. `ADamagedTreeCostsNoPosting` is unchanged.
