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

## The rules in 0.7.0

### What it takes

| | |
| --- | --- |
| disk | 49 kB for each copy of a photograph, without its thumbnail: 300 postings of 115 bytes, and a record of 15 kB. A record takes up to 21 kB if its codes are no picture's, and so [pack](../docs/formats/codes.md) less well, or if 0.6.0 or earlier published it |
| private memory | 2.5 bytes a posting at rest, and up to 22 MiB more under heavy writes; about 50 MiB more with lists of many millions |
| page cache | searches are quick while 21 bytes a posting stay cached, and quickest with 112 bytes. A lookup among 400 million images takes about 110 µs more with 21 bytes [than with 112](figures-of-0.5.0.md#large-collections). Bulk loads need 3 bytes |
| files | one for each 32 MiB of records, up to about 60 smaller ones, and a few for each long list. They are mapped, and only a few dozen are open |
| room for merging | up to 235 MB, the largest segment, or a 64th of the [limit](#a-full-disk) |

`bench/store/whole_peer.py COPY_SET` measures one process with a full-size share of everything. `bench/store/copy_cost.py FEATURES` measured the disk with 5,000 photographs. The other figures are from version 0.5.0 or shortly before it.

### How much a lookup scans

A lookup compares 16-byte signatures in the [cells](#merging-and-training) nearest to its code, and reads the best few postings whole. Cells shrink as a collection
grows, while an edit moves a code as far as ever. So from about 3 million images on, the number scanned grows with the square root of the images: from 1,200 to about
17,000 among 400 million. A holder judges the images by the list's length times the number of words.

### Merging and training

A list is a few sorted **segments**, divided into **cells** by a tree of centres that is trained on the list. Fewer
segments and a fresher tree make lookups quicker, and cost rewriting, so the store follows what it is asked to do.

| the peer has | segments merge when the result is | a tree is trained again when its list has grown |
| --- | --- | --- |
| writes, and no lookup for 5 minutes | 16 times the largest | 16-fold |
| more postings written than lookups | 6 times | 4-fold |
| more lookups, or no writes | 1.5 times | 2-fold |

So a bulk load is followed by some tidying, which takes a tenth to a quarter as much CPU as the load did. Until that ends, lookups compare
about three times as many postings.

The store may be far larger than memory. A lookup reads only the pages that it needs, many at a time and on another thread.
Searches wait for them, so keep the folder on an SSD. After a reboot, searches are slower until the pages that they use are cached again.

### A full disk

The limit is `--max-disk`, or less if the store would otherwise leave under 256 MiB of the disk free.

| share of the limit used | the peer |
| --- | --- |
| 75% | reports no room, so its ranges move to other peers. What a checkpoint or merge holds twice does not count here |
| 87.5% | refuses postings, and values above 1 KiB other than listings, so publishes to its ranges are `busy` until they have moved. It merges only to give space back, the emptiest files first |
| 90.6% | up to here it still takes what other holders have stored, in a range that has no holder to spare. So it can serve again after a restart |
| any | still saves votes, removals, small entries, and listings without their images, since backing out renews those |

A write to a record is taken whole or not at all: if one of its values is refused, so are its small entries.

In such a range the first holder keeps count of the others' room, and refuses a publish that one of them could not take before anybody has stored it.

A split needs room for a second copy of its list. So a peer begins one only if it has twice the room that its own share of the copy would take, or if all
peers together have room for three copies, counting half the room of the list's holders.

The rest of the limit is for checkpoints and merges. Above 90.6% they take turns, since a merge beside a checkpoint frees nothing until that ends. Under a limit of 512 MiB the logs are shorter, a 128th of it, so writes cost more.

If a write or a sync fails, the peer acknowledges nothing until it has saved its recent data again from memory. It
retries by itself, at most 8 s apart.

### A stalled disk

Helper threads create, write and remove the files, so a peer whose disk stalls goes on answering searches and heartbeats.
Writes to its ranges wait for about 5 s, until it is [suspended](fences.md#the-rules-in-070). Once a change has waited for 5 s, or 4 MiB are
waiting, and the disk has not caught up half a second later, the peer also falls silent to the others, and its health says that it is cut off. It still answers searches,
from the other holders, but its writes are `busy`. Slow syncs alone never silence it.

The peer's own thread still waits to read a record that is not cached, to read postings if it has one core or the disk is behind, to note that it has left, and to write a line to standard error. Send that to a
pipe or to another disk if stalls are common.

### Giving space back

A removed image's postings stop being found at once. Their space returns when a third of a segment is dead, or an eighth
on a peer that is not busy with writes. A file of records is rewritten when a fifth of it is dead. Each removed posting
leaves a tombstone of 26 bytes, or 46 while the posting is still there, which goes at the first merge after a day's running. Until a file is rewritten, removed data can
still be read from it: removal is not secure erasure.

### Damage

Everything that a read returns is checked against a checksum, whether it is for a search, a merge or another holder. The peer
discards the damaged entry or posting, logs a warning, stops answering for that range and fetches what it lacks from the other
holders. It needs no operator. To replace a disk, start the peer with an empty folder.

Comparing copies reads no entries where they agree, so damage that nobody reads is left to the **scrub**. That reads every file at 8 MB/s, every 12 to 36 hours, and a minute after
any other damage has shown. It keeps its place across restarts, and time during which the peer is off counts too. Until it has passed, a damaged entry counts as a copy, but is never returned.

The other postings of a damaged segment are kept. They pass through memory, about 130 bytes each, and the peer waits while it reads them.
A damaged tree of cells costs no posting. Until its list has been trained and merged again, which a full store does not do, each of its postings takes 20 bytes of memory and every lookup scans them all.
Only damage to a segment's last 92 bytes, or to the directory of a file of records, costs that whole segment, or that file of up to 32 MiB.

A file that the peer cannot open or map is neither missing nor damaged. The peer then refuses to start, names the file and the
cause, and leaves its data alone. After a start by another user, such as root, give the folder back with `chown -R`.

A part of a file that gives read errors for a second, while other parts can be read, is damaged too. So is the end of a file that is cut
short while the peer runs. If nothing of a file can be read, or a part of a large `vocabulary` cannot, the process ends with SIGBUS and a message that names the file, and leaves it
alone. The network treats that as a crash.

If a file that the peer uses is deleted, or the whole folder, the peer stops within about 6 s and says so. It acknowledges no write to a
deleted log.
