# The store

**Problem.** A peer holds 8 million postings in 64 MiB of private memory and 200 bytes of disk each. It needs them in two
orders: by name, to merge versions and to repair, and by cell, to search. Measured beforehand, with 80-byte postings:

| | µs a commit of 20 | µs a posting, in commits of 1,000 | ns to scan a posting |
| --- | --- | --- | --- |
| a plain log | 90 to 130 | 0.2 to 0.3 | |
| RocksDB | 160 to 260 | 4 to 7 | 200 to 500 |
| LMDB | 350 to 410 | 1.5 to 13 | 50 to 90 |

Neither library can run on the simulated disk, and a scan must cost about 2 ns. So the store is our own.

Times below are CPU time on a machine with twice as many runnable threads as cores; `cells.md` has the lookups.

## Layout

Rows lie in order of name, and a cell holds signatures and row numbers. The other way round needs a second index for
names; this way a search pays one random read for each of six candidates. Three alternatives were only estimated:

| | why not |
| --- | --- |
| each segment trains its own cells | every merge pays for training, and every lookup descends once for each segment |
| rows are written once, and only indexes merge | saves perhaps 0.4 µs a posting, but takes 10 more bytes, and freeing rows means moving pointers |
| one file for each segment, and no manifest | with a small `--split-at`, each flush would sync thousands of files |

All runs of a list share one tree, so a lookup descends once. Short runs use the level above the leaves: a write then
touches only the cached root, and a lookup reads three stretches of them instead of six.

A write looks for the row that it supersedes and marks it in a bitmap, so lengths are exact and a lookup never has to
consult other runs. The bitmaps are not saved. Instead each segment lists the rows that may override another's, and
opening replays those.

The manifest is a frame in the log. As a file of its own it would be one more thing to keep in step with the log. Recent
values stay in memory until their checkpoint, instead of being read back from the log: otherwise a full disk that all
holders share would lose, at all of them, the entry that the failed write had superseded.

## Checks that cost almost nothing

Hashing the signatures on each scan would take a large part of a lookup, and verifying a page only once misses later
damage. So the scan kernel adds up the signatures as it compares them, one instruction for four, and the cell table has
the expected sum. A row number is checked by computing the signature of the row that it leads to. Rows and values have
their own checksums.

## What a write costs

This is 0.1.0. [publish-cost.md](publish-cost.md) goes on from here, and [peer-memory.md](peer-memory.md) from the next part.

`store_bench`, 8 million postings in 16 lists, with records, syncs and all merges until the store comes to rest:

| step | µs a posting | on the peer's thread | private MiB, most | segments when writing ends |
| --- | --- | --- | --- | --- |
| first version | 5.1 | 2.3 | 46 | 305 |
| finer cells, transposed centres, no search for a new image's rows | 4.0 | 1.0 | 61 | 477 |
| fewer rounds of training, packed names, a fixed mmap threshold | 3.5 | 1.0 | 44 | 228 to 889 |
| short merges beside long ones | 3.2 to 3.3 | 0.95 | 43 to 45 | 108 to 185 |

It writes 715 bytes for each posting and keeps 185. With 0.8 million postings it takes 2.0 µs. **The aim of 1 µs is
missed.** I had expected rewriting to dominate, but a byte written costs only 0.55 ns, or 0.4 µs a posting. The largest
part is finding nearest centres, about a quarter: a list is trained again when it has grown fourfold, or twofold once
lookups outnumber writes. Training less often would trade the search's time for the publish's, and search comes first.

Merges follow the same rule. While writes dominate, segments merge when the result is six times the largest; otherwise
at one and a half times, which leaves one or two for each list.

On 8 real peers loading 20,000 images, the workers took 26% of all CPU and syncs 6%. In searches on the same network,
lookups took a little over 20%.

## Memory

- A `std::map` of names would take about 160 bytes for each of a record's five or six entries: 26 MiB at full size.
  Sorted chunks take about 70. A freshly opened store of 8 million postings has 19.5 MiB, and opens in 0.12 to 0.16 s.
- Eight real peers with 3 million postings each had 60 to 94 MiB. glibc raises its mmap threshold when a large block is
  freed, and then keeps every merge buffer. With the threshold fixed they had 19 to 35.
- After a bulk load freed pages stayed resident: 36.8 MiB, and 21.5 after `malloc_trim`, which idle workers now call.

## Faults that tests found

- One of 800 seeds of the power-cut test lost acknowledged postings. A retired word's list had left the manifest, while
  the entry that retired it was still unsynced. I had argued that this order was harmless. Now the log is synced before
  any manifest that depends on it, which also replaced a special rule for merges; 2,000 seeds pass.
- A crowded cell was never divided in a list that was only searched, because only writes started a review.
- Of eleven rules broken on purpose, ten now fail a test, two of them only after tests were added. Dropping the sync
  before a manifest in the middle of a log still passes: it needs a hole in the log just before an intact last frame,
  which the simulated disk almost never makes.

## Known weak spots

- Thousands of short lists cost 8 to 13 µs a posting and over 200 bytes, since each posting meets a cold list.
- One damaged row discards its whole segment, up to 2 million postings, and a damaged tree its whole list. Repair brings
  them back, but salvaging the intact rows would survive damage at all holders at once.
