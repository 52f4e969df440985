# Cells and signatures

**Problem.** A list has up to millions of postings, and a search can afford about 3 µs for each of its lookups. The
starting design proposed cells of 500 postings and 128-bit signatures: four cells a lookup gave hard recall 0.982 while
scanning 480,000 postings a search, where whole lists took 3.8 million. It also found that 64-bit signatures alone gave
0.928, 128-bit ones 0.968, and 64-bit ones followed by full codes 0.970.

All times here are CPU time on a shared AMD EPYC virtual machine with 25 to 80 runnable threads on 32 cores. The same
run varied by up to 1.6 times, so designs were compared by counts and a cost model, or in alternating runs.

**First version.** Two levels of k-means, cells of 128, 16 samples a cell, signatures from a Hadamard transform, 10
candidates and 4 more postings for the background distance. It took 12 µs, and recall kept climbing with effort (0.905
at 400 signatures, 0.970 at 5,700). So something was losing true neighbours.

**Measure.** Recall of whole images is too noisy to rank designs. `experiments/cells_and_signatures.cpp` takes 8 of 64
words of the tuning set (3.3 million postings), and the 3,440 hard query descriptors whose exact nearest neighbour is in
their original. *Kept* is the share of their votes whose neighbour lies in a probed cell.

## Signatures are not the problem

Share of reachable votes whose posting is among the best by signature, of about 1,500:

| | best 4 | 8 | 16 | 32 |
| --- | --- | --- | --- | --- |
| 128 bits, Hadamard transform of the residual | 0.987 | 0.992 | 0.996 | 0.998 |
| **128 bits, each dimension above or below the centre** | 0.984 | 0.993 | 0.997 | 0.999 |
| 64 bits, Hadamard | 0.940 | 0.957 | 0.975 | 0.986 |
| 128 bits, Hadamard, one centre for the whole list | 0.958 | 0.975 | 0.985 | 0.991 |

I had assumed that SIFT's correlated dimensions needed a rotation. They do not, so it went. Six candidates for four hits
are enough. 64 bits would halve the scan, but need ten more candidates, which cost more than 700 signatures do. Since
even one centre does well, signatures are relative to the leaf's parent, and one query signature serves several leaves.

## Choosing cells is

`experiments/mapped_reads.cpp` gave a cost model: 55 ns for a prefetched random read, and 0.135 ns a byte. So a cold
centre costs as much as four signatures, and a lookup is bound by memory, not arithmetic. Kept, at equal modelled cost
without the fixed part (`experiments/cell_costs.cpp`):

| cell size, levels, samples a cell | 2 µs | 3 µs | 4.5 µs | 7 µs | 10 µs |
| --- | --- | --- | --- | --- | --- |
| 128, 2, 16 (first version) | 0.496 | 0.582 | 0.690 | 0.779 | 0.840 |
| 128, 2, 48 | 0.523 | 0.629 | 0.726 | 0.821 | 0.874 |
| **64, 2, 32, root twice as wide** | 0.507 | 0.647 | 0.753 | 0.832 | 0.879 |
| the same, each posting placed by a search of 3 branches | 0.469 | 0.640 | 0.753 | 0.838 | 0.888 |
| the same, and in its two nearest cells | 0.558 | 0.714 | 0.808 | 0.875 | 0.915 |
| 32, 2, 32, wide root, 3 branches | 0.443 | 0.613 | 0.726 | 0.818 | 0.876 |
| 64, 3, 32, 3 branches | 0.526 | 0.634 | 0.725 | 0.813 | 0.866 |

- Samples mattered more than I expected. With 16 a cell, many centres fit a few points and the rest grow large.
- Placing postings more exactly looked like a gain of 4 to 7 points for the same number of signatures. At the same cost
  it is none, because the query must then follow more branches to find them.
- **Two copies of each signature is the best design for search**, worth about 30% of the cost. It takes 205 bytes a
  posting against a limit of 200, and adds to the cost of every merge, so it is not built.
- Probing every cell within a margin of the nearest, instead of a fixed number, kept 0 to 4 points more, partly because
  it had more settings to choose from (`experiments/cell_margins.cpp`). Its margins depend on the data's scale. Not built.
- Six rounds of k-means instead of twelve lose 1.4 points and halve the rounds' cost. Taken, since training was a third
  of the cost of a write.

The curve is concave, so more lookups at low effort beat fewer at high effort until the query runs out of descriptors.

## What else a lookup waits for

- **Address translation.** The stall was on the first prefetch of each cell. The kernel caches a file in blocks of the
  size written: a random read cost 104 ns after unaligned writes and 54 ns after aligned ones of 256 KiB. A probe on
  1 GB showed no further gain from huge pages, and I nearly left it there. On the real 5.5 GB, alternating runs gave
  medians of 8.8 and 6.8 µs. Files above 16 MiB are now written in 2 MiB pieces.
- **Prefetching.** Only a cell's first four lines were asked for. At effort 6 that took 6.2 us a lookup. Asking for all
  cells of eight lookups at once took 5.3, because the processor drops what it has no room for, and staying three cells
  ahead of the scan takes 4.9. At effort 8 a lookup takes 2.8 us from the cache and 6 from memory, which is 5 to 6 ns a
  line, and a bare loop over random kilobytes does no better. One stream of prefetches across lookups, finer
  interleaving, and running different lookups' stages staggered all came out the same or worse.
- **Other shapes of the search** lie on one curve of true hits against time: 1 to 5 leaves for each twig, 0 to 6 spare
  candidates, and dropping cells beyond a margin.
- **The background distance** took four more random rows. It is now the distance to the centre plus the cluster's mean
  squared radius, which is stored with the tree, and does not depend on the hits.
- **Centres** lie sixteen abreast, so no sum crosses lanes: 188 ns for 176 cached centres, against 502. I had counted on
  four times. The first portable version took 29 µs, and rewritten on 16-bit lanes takes 1.8.
- **A code shared by thousands of images** cannot be divided, and made lookups scan 12,000 signatures. A cell whose
  signatures are all alike at twelve places is now sampled. The few other postings in it could be missed, [until it was scanned whole](bugs/common-code-hides-other-postings.md) whenever the sample does not settle the answer.

## Result

`store_bench` on the second copy set: 100 descriptors a query, four hits each, plain voting, no network.

| postings, lists | effort | signatures | µs a lookup | hard recall |
| --- | --- | --- | --- | --- |
| 0.8 million, 16 | 4 | 579 | 3.0 to 4.1 | 0.973 |
| 8 million, 16 | 4 | 512 | 4.7 to 7.8 | 0.956 to 0.960 |
| 30 million, 64 | 1, 2, 4, 8, 16 | 93, 278, 555, 1,110, 2,222 | 2.6, 4.1, 6.6, 12, 22 | 0.864, 0.925, 0.944, 0.958, 0.961 |
| the same, all descriptors | 4, 16 | 562, 2,252 | 6.6, 21 | 0.978, 0.986 |
| 20 million, 1 | 4 | 1,911 | 14 | 0.946 |

The work is flat, but the time is not: ten times the data misses the caches more. The aim of 3 µs is missed at full
size. A tree has at most about 44,000 leaves and a segment 2 million postings, to bound memory, so lists beyond
3 million get slowly dearer. Words therefore split at 4 million, however full the peers are.

Among hundreds of millions of images a fixed effort is too little, and placing by a wider search does pay. See [density.md](density.md).
