# Bulk loads through one peer

## The problem

One client loaded 89 images a second through one peer of hundreds, and six peers took 94 for each core at 100,000 images. The aims were 1,000 and 200, without hurting searches.
**Both are missed.** Among 120 peers the rate has doubled, and among six it has hardly changed.

All runs had four cores of a machine with two to six times as many busy threads as cores, and synthetic images. Trust the counts over the times.

## The limit

These are estimates, from the speeds of the kernels and of copying.

| for one image | ms of CPU |
| --- | --- |
| its id, codes, words, packing and signature | 0.45 |
| 160 kB sealed, sent and opened | 0.2 |
| 1,200 postings unpacked and given a cell | 0.3 |
| 220 kB written twice, to a log and to a file | 0.45 |
| in all | 1.4, or 700 for each core |

The client's peer sends 41 kB, so a gigabit carries 3,000 a second. A publish waits for three syncs in a row, which take 0.2 to 0.4 s at busy holders. So 1,000 a second need 200 to 400 in flight, and the door allowed 128.

## Where the time went

Six peers took 5.7 ms an image, and a third of the cores' time was idle.

| share of the CPU | |
| --- | --- |
| 30% | the thread of the client's peer, of which 9 points as a holder |
| 42% | the other peers' threads: storing 11 points, the rest messages |
| 25% | logs, syncs, merges and freeing files, three quarters of it in the kernel |
| across those | the allocator 11%, page faults 3%, and the guards of first holders 5% |

Among 120 peers a publish also sent a message to each of 30 first holders.

## What each step gained

120 peers and 4,000 images, one run each. Each row adds to the one before.

| | images a second | ms of CPU each | datagrams to first holders | syncs |
| --- | --- | --- | --- | --- |
| before | 254 | 9.4 | 84 | 8.1 |
| batches reserve their room, and a guard searches only runs that have tombstones | 249 | 10.0 | 86 | 8.3 |
| **the peer is its own hub** | 360 | 6.7 | 42 | 6.3 |
| **without searches, publishes may cause a queue of 20 ms in place of 3** | 461 | 5.9 | 42 | 5.2 |
| 400 in flight | 384 | 7.6 | 43 | 6.0 |
| mimalloc, with 128 in flight | 502 | 5.4 | 41 | 4.9 |

The second row should have saved 3% by the profile, which the noise hides. More in flight only lengthened the queues of these full cores. So the door takes more than 128 only if as many have ended in the last second, and **its gain on idle machines is calculated, not measured.**
mimalloc stays out, for [its memory](cheap-messages.md).

A zone's hub could not have done this work. Among 400 peers there are five zones, so at 8,000 images a second each hub would get 38 MB a second, and it holds 2 MB.

| `bench/store/large_store.py`, in turn | before | now |
| --- | --- | --- |
| 120 peers, to 6,000 and to 12,000 images: a second | 174, 165; 201, 208 | 346, 415; 312, 501 |
| for each core | 82 to 96 | 131 to 171 |
| the thread of the client's peer, ms an image | 2.3 to 2.4 | 1.2 to 1.6 |
| 30 searches a second beside it: p99 alone and beside, ms, in one run | 36, 427 | 21, 43 |
| six peers, for each core: the first 20,000, the last of 80,000, and all with tidying | not run | 183, 137, 130 |

An earlier run of the six had 212, 146 and 154, with 60,000 images. 100,000 did not fit the disk that we had.

## What failed

**Its own hub among six peers** saved 5%, since a single publish fills their datagrams. In tenfold floods, 3 of 14 seeds then decided epochs where none had, and another run collapsed. So it begins at 96 peers.
Without it 1 of 14 did, which we take for chance.

Two simulated tests changed their outcome, though neither loads in bulk, and we did not find why their timing moved. One lay within a second of its limit, for a real reason: the check of a publish had begun a removal's clean-up at the pace of background work. That is mended.

## What stands in the way

- The thread of the client's peer takes 1.2 ms, which alone caps the rate at about 800. It packs every code twice, for the record and for the posting.
- The store writes 620 kB for the 220 that it keeps, and the profile has no peak: its highest function takes 5%.
- Tidying after the load takes the search p99 from 9 to 34 ms, and from 12 to 58 in another run, against an aim of twice. Six peers' merges then fill the four cores. Their low priority cannot help, since Linux shares cores among sessions first, and each peer has its own. Pausing merges while searches run was not tried.

## What the floating limit broke

The limit on writes in flight now falls when writes slow down. What a flood had got in under the higher limit then took the quarter that is kept for modest clients, so 1 to 3 of their 10 publishes were refused in 6 of 10 runs of `test_the_other_users_get_99_percent`.
That quarter now lies above the limit under which the running writes got in. No publish was refused in 10 further runs.
