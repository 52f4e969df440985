# Restarts that read only what changed

## The problem

A returning peer compared its copies by hashing every entry, and so did its sources. A stress test of ad6085a2 by a model, with six peers and 100,000 images, found:

| | |
| --- | --- |
| a clean restart of all | 53 to 74 s warm and 110 s cold, reading 19 of 21.6 GB. The health said `unavailable` for up to 103 s |
| one peer returns intact | 118 s, at the repair rate of 32 MiB/s |
| the same peer refills from nothing | 54 s, so wiping it was quicker |
| mappings | 1,278 at 4 GB. Linux allows 65,530 |

The floor for a peer that lacks nothing is what it keeps in memory anyway: the names of its records, and its trees of cells. Both grow with the store, and came to 1.1% of it.

## Measured

`bench/restarts.py`: 100,000 synthetic images and 21.6 GB, on three cores of a very busy machine, with nothing cached. The old release made the folders, so it could not take turns with the new one.
It has one run of each, and the new one three, but for the last row. A stop that lasted too long had the sixth peer replaced, so after the first figure five peers held everything, the fullest 4.9 GB.

| | ad6085a2 | now |
| --- | --- | --- |
| all stop cleanly | 91 s, 93% read | 1.8, 1.4 and 1.4 s; 0.83% |
| one stops cleanly | 141 s, 89% | 0.7, 0.7 and 0.9 s; 0.89% |
| one crashes | not run | 3.7 s each time; 0.89% |
| it misses 10 images | 143 s, 89% | 4.5, 4.3 and 4.1 s; **1.15 to 1.18%** |
| it misses 300 | not run | **13.6 s; 5.8%** |
| mappings a GB | 200 to 233 | 19 to 22 |

Bold figures miss the aim of 1% and 5 s. A missed image lies in every list of so small a network, and each place costs about 100 kB. [The latest postings now come first](#the-latest-postings-first).
The migration took about a minute, and grew no folder by over 5% in samples 15 s apart. Filling an empty peer was not timed on real peers.

`restart_cost` opened 24.5 GB, seven times a sixth of that network, in 1.8 to 2.1 s and summed it in 0.15 s. It read 0.79%, with 1% of the images removed. Ten times did not fit the disk.
In proportion that takes 3.2 s, so a clean restart would meet 5 s, and a crash with its lease of 3 s would not.

**Writes got dearer, against the aim.** Old and new took turns:

| | ad6085a2 | now |
| --- | --- | --- |
| CPU of one store for 14,000 images, s | 12.2, 11.9, 12.2 | 13.7, 13.2, 14.5 |
| six peers with 10,000 images: images a core-second | 179, 170, 165 | 159, 153, 153 |
| bytes written over bytes kept | 3.5, 3.6, 3.5 | 4.0, 4.0, 3.8 |
| CPU of a search, ms | 3.9, 3.7, 3.9 | 3.8, 4.1, 4.0 |
| private memory, MiB | 17.3, 17.2, 16.9 | 17.2, 17.5, 17.6 |

The peers had other changes too, and the compiler's profile was still the old code's. A profile of a load gave the hashing of rows 0.7% of the peers' CPU, and new pages of the cache, as for joins, about 1.5%. The rest was spread evenly.
We did not time the sums and the joins apart.


## Where the sums are

The hash was already additive, so only the keeping was missing.

| option | why it lost |
| --- | --- |
| Trust a clean stop, and fetch the recent batches | It does nothing after a crash, and nothing once the others' memory of batches has run out. |
| Sums for each list in memory, saved at checkpoints | They must be rewritten whole or kept as one more log. Damage makes them lie, since nothing ties them to the rows. |
| Find missed writes by version | A posting has the version of its record's range, so a list's versions do not rise. |
| An invertible sketch of each list | It needs no narrowing down. But its size bounds the difference, so the other way is needed too, and each row costs several random writes. |
| In each segment, a sum for every 128 rows | Segments end their blocks at different ids. So each boundary of each level reads a block of every segment: by estimate 800 kB for one missed posting. |
| **In each segment, running sums by the leading bits of the image's key** | Chosen. All holders' sums end at the same round keys, and a boundary costs one entry of a table. It takes 0.25 to 0.5 bytes a posting. |

These were weighed on paper, and only the last was built. Values need no stored sums, since their names and versions are in memory.

A source outlines in stretches of up to 512 MiB, and each that differs again in eighths, down to 16 KiB. Sixteenths would save round trips, but a small segment is read wherever
a boundary falls inside one of its buckets. Where a 32nd is missing, the outline goes straight to whole pages, found by reading as before. Round keys would leave pages half full.
So fills kept their rates in `DistantFill`: 24.4, 4.3, 4.1, 3.1 and 5.0 MB/s. The old copy that lacks every 20th entry got through 32 MB of its range a second, against 27.

## The latest postings first

Missed postings are strewn over every list, so narrowing down reads a page or two of both copies for each. But the source has them together, in its shortest runs.
So where a stretch of 1 MiB or more lacks under a 32nd, the pull first asks for each list's shortest runs, up to 1.5 times the missing share, or 6 times if one run takes it there. It then narrows down as before, so a wrong guess costs only those bytes.

`bench/restarts.py --images 18000 --missed 300`, in turn on one network of six peers, of which the fullest had 0.7 GB. A crash alone takes 3.7 s.

| | serves again after, s | reads, MB | the others read, MB |
| --- | --- | --- | --- |
| narrowing down alone | 7.3, 8.3, 8.3 | 145, 151, 153 | 273, 282, 283 |
| the latest first, between those | 5.3, 5.8 | 62, 82 | 128, 155 |
| the same, in three earlier runs | 5.2, 5.9, **7.5** | 45, 76, **141** | 105, 69, 157 |

**The aim of 5 s is still missed**, and 100,000 images were not run again. The bad run gained nothing, perhaps because the source had merged the postings into long segments. We did not look.
The holders' memory of recent batches, which we had meant to use, has at most 1 MiB for a range, and 300 images are more.

## Tombstones

Holders forget them at different merges. In one sum with the postings, 1% of removed images would make nearly every stretch differ. Left out, a filler could lack an acknowledged deletion.
So they have a sum of their own, and where only that differs, only tombstones are read. That path offers none that has expired.
Before, by our reading, two holders could hand the same tombstones back and forth for ever.

A stretch's deletions may come from another source than its outline did. If that one has a later, unacknowledged posting in a tombstone's place, the filler gets neither until the next comparison. It has no older posting there, or the first sum would differ.

## Opening read the rows too

We had not expected this. To learn which rows are superseded, a start searched the other segments for each overriding row. By count that touches a tenth of a list's pages once 1% of its images are removed.
The merge already makes that search, so it now writes down what it found, with each hidden row's hash. The 16 bytes that this takes broke `SmallStore.HasAReserveThatIsWithinItsLimitToo`, together with freeing dead files of values later. So a full store notes nothing, and checkpoints free dead files as before.

**A wrong guess.** We took two segments that were written side by side, and so know nothing of each other, for a rare leftover. The first test had such a pair, and it stayed. The smaller is now written again once the store is at rest.

## What finds damage now

Restarts and the comparisons every six hours used to read everything. Now only the scrub does, so **damage that nobody reads lasts up to 36 hours and a pass, where it lasted up to 9 hours.** In return an idle holder no longer reads its store 24 times a day.

The scrub was not fit for that. It waited a day from each start, so a peer that restarts daily never ran it. It now keeps its due time and place in the manifest, and starts a minute after any other damage.
Two more holes showed on the way. It moved past a damaged file before that had been replaced, so a crash hid the damage for another day. And a damaged value was reported only by the rewriting of its file, which needs room.

## Files of values

Joining them costs one more write of each record. Not mapping them would have cost none, but a start would still read three pages of each of 10,000 files at ten times the size.
The join runs on a worker and also gives space back, so the copying through memory in checkpoints is gone. A damaged directory now costs up to 32 MiB of one copy, not 4.

With joins alone a start read 1.12% of a store, half of it trees and half directories. The real peers' directories were 0.68%. A join now sorts by key, and an entry leaves out the key, version and hashes that it repeats.
Trees could be loaded at their first lookup, which would only move the reading.

Names were added to the index one at a time. Each split of a chunk shifts all later ones, which by estimate takes 12 s at ten times the size. A start now sorts them.
