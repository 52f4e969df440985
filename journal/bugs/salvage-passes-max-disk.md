# Mending a damaged tree takes a store past `--max-disk`

**Open. Found by** a tester of the fixes, a model. It breaks Z8.

**How it shows.** One bit is flipped in a `.cells` file of a full peer with `--max-disk 20MB` and one list. At its next start the store briefly takes 28.2 MB (2 runs of 2).
9d7d5af reached 20.7 MB, so our later work on salvage made it worse. No data was lost. The excess is the length of the list: split 8 ways, the store reached 19.7 MB.

**Cause.** `Segment::open` marks every segment of a list whose tree is damaged. `PostingList::salvage_damaged_runs` puts all their rows into a tail in memory, and one checkpoint
writes them again with no check for room, while the old files are kept. By estimate, not run, a list of 10 million postings takes 1.3 GB of memory at the start,
and more disk than the 256 MiB that a peer keeps free.

**No fix was tried:** it was found too late to check a change to the store.

**Test.** `test_a_store_keeps_within_max_disk_after_a_flipped_bit_in_a_tree` in `tests/bugs/test_full_stores.py`, an expected failure.
