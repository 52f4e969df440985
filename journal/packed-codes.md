# Fewer bytes for a copy of an image

## The problem

A copy of an image took 54 to 57 kB: 300 postings of 115 bytes, and a record of 21 kB. The aim was 25 kB, with hard recall, `copy` verdicts and false copies within half a point,
and no worse a search p99 or count of datagrams. The same bytes travel. At full size a publish's bytes alone take [6 of its 8 datagrams](fences.md#datagrams) in a peer's second.

**The aim is missed: a copy of a photograph takes 49 kB.** What we ship loses nothing, and a publish sends 41% less. Two further steps were built and left out, since each slows searches.

## Measured

`bench/store/copy_cost.py`: 4,987 photographs with keypoints and without thumbnails on 8 real peers, and 3,986 hard edits at 150 a second. A quarter of those have no original there.
One program had a switch for each step. It ran on three cores of a machine with two to three times as many busy threads as cores, so trust the counts over the times.

| | runs | kB a copy | a publish: kB; datagrams | its CPU, ms | a search: datagrams | its CPU, ms | p99, ms | found first | called `copy` |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| before | 3 | 55.2 to 55.7 | 228 to 241; 213 to 224 | 4.8 to 7.9 | 46.6 to 46.8 | 4.8 to 6.0 | 13.2, 15.6, 15.4 | 0.996 | 0.959 |
| only entries that leave out what they share | 1 | 55.8 | 202; 191 | 6.7 | 46.5 | 4.7 | 14.3 | 0.996 | 0.959 |
| only packed records | 1 | 48.8 | 201; 187 | 6.4 | 42.3 | 4.9 | 14.3 | 0.996 | 0.959 |
| only postings that travel packed | 1 | 55.2 | 202; 189 | 6.1 | 46.2 | 4.7 | 12.6 | 0.996 | 0.959 |
| **all three** | 4 | **48.8 to 49.5** | **135 to 140; 135 to 138** | 6.6 to 8.1 | **42.4 to 43.6** | 4.7 to 5.6 | 12.3, 15.1, 11.5, 16.9 | 0.996 | 0.959 |
| and [short codes](#short-codes-lost) | 4 | 44.1 to 44.2 | 95 to 97; 100 to 102 | 7.7 to 9.1 | 40.8 to 41.1 | 5.6 to 6.9 | 16.6, 15.7, 20.9, 22.6 | 0.995 to 0.996 | 0.962 |

Every run found a copy for 3 of the 997 strangers, and read 2.2 to 2.3 records a search.

The three steps save about 30 kB of a publish each. Synthetic codes are no picture's, so they pack to 56 bytes and not to 42, and their publish went from 216 to 162 kB, and from 214 to 170 datagrams, in one run each.
A table fitted to the generator would pack them to 40. We did not ship one, since only our own benchmarks would gain.

**At full size, by calculation.** A posting takes 59 bytes on its way to a hub and about 66 after it, where it took 101. With a record of 18 kB instead of 24, thumbnail included, the 6.0 datagrams become about 4.1 for photographs, and 5.0 for synthetic images.

## How a code is packed

Bytes a code, on 150,000 codes of photographs, by `numpy`. The guesses are linear, and were fitted to those same codes.

| a level is guessed from | entropy | the simple bits that we use |
| --- | --- | --- |
| nothing | 51.9 | 53.7 |
| all earlier levels, one by one | 36.7 | 40.4 |
| earlier patches, in 16 steps | 40.1 | 43.9 |
| earlier directions, in 8 steps | 42.3 | |
| one direction of half the patches, in 16 steps | 38.2 | 41.2 |
| **one direction of every patch, turned from patch to patch, in 8 steps** | | **41.0** |
| the same, fitted to drawn pictures | | 41.8, and 42.4 in whole bytes with the kind |

I had expected few steps to cost several bytes. Turning the directions makes each step a lattice across all three axes, so that later levels have known neighbours on every side.
Choosing for each code how many ranks to halve saves half a byte, and takes a byte to say. An arithmetic coder would save about 4 bytes, and take 128 dependent steps.

The weights come from heaps of drawn shapes, which costs 0.8 bytes and needs nobody's pictures. What they learn is mostly how SIFT spreads a gradient over its neighbours.

| ns a code, on that busy machine | to pack | to unpack |
| --- | --- | --- |
| AVX-512 with VBMI2 | 246 | 82 |
| AVX2 | 269 | 134 |
| portable, as SSE2 | 799 | 446 |

One code at a time took 128 ns, since each step waits for the last. Eight side by side took 97, and 82 once the compiler no longer gathered the result.
A body of 300 so takes 25 µs to read, and spares four or five datagrams.

Old bodies are not converted. Their length tells them apart, holders compare the sizes of their values, and a conversion would save an eighth of a store.
Backups keep codes in full, since restoring one is the only way back to an earlier release.

## Packed rows lost

[`experiments/packed_rows.diff`](experiments/packed_rows.diff) keeps the packed value in the row, and adds a table of 1.3 bytes a row to find it. Merges convert old segments, on a disk that is 60% full and through power cuts.

| `store_bench`, 4.5 million postings of photographs | before | packed records and rows |
| --- | --- | --- |
| bytes a posting, with its record | 189, 190 | 147 |
| bytes written | 706, 722 | 533 |
| µs of CPU to store it | 2.04, 2.10 | 2.45 |
| µs a lookup | 3.5, 2.9 | 4.3 |

A second run of the packed rows was cut off before its merges, and is left out. On real peers a copy took 42.7 kB, and ordinary searches did not show the cost.
But a search for a much-copied picture reads the rows of all the copies:

| 6,000 synthetic copies on six peers | median, ms | p99 | CPU, ms |
| --- | --- | --- | --- |
| rows in full; its second run ended on a wrong answer, whose cause we did not find | 29 | 46 | 36 |
| packed rows | 37, 31 | 73, 55 | 45, 42 |

That is thin evidence, from about 30 searches a run. A photograph's code takes 82 ns to unpack where these take 34, so real copies should lose over twice as much.
It was a close choice: an eighth of the disk, against a fifth more of the store's CPU and slower searches among copies. It is the next step if disks become the limit.

Two things surprised me. Training had pointed at up to 1.4 million codes in the mapped rows, so unpacking its sample would have taken 90 MB; it had to read by number.
And a damaged table can lead to another row that is intact, so a row's checksum had to cover its index.

## Short codes lost

A study by a model had proposed a linear map and 48 product quantizers of four bits: 24 bytes a code, in postings and records. Queries stay exact, and distances leave out the query's own error.
Its figures for hard recall@1, with the share also called `copy`, from one process and with scans 1.5 to 2 times as deep:

| | kB a copy | copy set of 100,000 | 400 million pictures, extrapolated | their bare descriptors |
| --- | --- | --- | --- | --- |
| exact | 57 | 0.978 (0.889) | 0.986 (0.954) | 0.979 |
| short postings, in cell order and without rows | 33 | 0.980 (0.888) | 0.986 (0.955) | 0.979 |
| and a short record | 21 | 0.980 (0.892) | 0.986 (0.946) | 0.979 |
| only 200 postings and 240 recorded codes | 15 | 0.973 (0.865) | 0.981 (0.945) | 0.974 |

At 400 million that read 3.7 records instead of 1.3, and held to 1.4 the last two columns fell to 0.979 and 0.967. Among 16,000 images it lost 0.55 points, and took 0.8 to 1.2 ms a search against 0.6 to 0.8.

| it also tried | pictures, bare | |
| --- | --- | --- |
| no escape for codes that fit badly | | synthetic recall fell from 0.91 to 0.41. With the escape they stay exact, and nothing is saved |
| verdicts by decoded codes | | 4.6 points fewer `copy` |
| 16 bytes | 0.979, 0.971 | worse than leaving descriptors out |
| RaBitQ about the mean, 1 bit; 2 bits | 0.69, 0.59; 0.984, 0.975 | poor for their size |
| 1-bit RaBitQ about a cell's centre, 20 bytes | 0.984, 0.980 | only the holder can decode it, so removals cannot follow a split |

We put the codes and their distances on real peers, in integers: [`on_real_peers.diff`](experiments/short_codes/on_real_peers.diff), which lies beside the study's code. That is the last row of the first table. Its rows keep the decoded code, so it shows
the records, the wire, the verdicts and the cost of distances, but not the study's segments. Its table was trained on half of the very photographs.

I had expected verdicts to suffer, and at this size they do not. With bare descriptors and scans twice as deep it found 0.9967 and called 0.9709 `copy`, against 0.9963 and 0.9722. It lost for other reasons, although its publishes send another 29% less:

- Its p99 was 16 to 23 ms, against 12 to 17. Better kernels might close that gap.
- The 21 kB need segments without rows in order of name. The [sums](restarts.md), fills, handovers and the damage of single rows all rest on those. With packed rows it comes to 32 kB.
- The study's deeper scans and further records at full size are more datagrams, where the search is already over its budget.
- Old postings lie by their exact codes and new ones by decoded codes, so the lookups that promise to find an image must follow both routes for good, or old data must lose bits for good. The experiment keeps neither promise.

Without loss the floor is about 30 kB: twice 37 bytes of code and 6 of keypoint, and a name. So 25 kB take short codes and a new kind of segment together.
