# What a search costs, beside Faiss

The target was half of Faiss's CPU at the same hard recall, at 0.96 and at 0.98, summed over 8 peers with HTTP and
encryption. **It is missed. We took 0.53 of Faiss at 0.96, and 0.68 at 0.98. The [latest measurement](#measured-a-third-time-with-proofs) gives 1.2 and 0.9.**

We once reported 0.60 and 0.55, and have become a quarter cheaper since. Those figures flattered us. They were at
slightly lower recall, a third of our queries matched nothing, and Faiss's present index is better: it reaches 0.98 with
a setting that then gave 0.976. Measured as below, the first release takes 0.74 of Faiss at 0.96.

## Method

Both sides searched copy set 2 (100,000 images, 30 million descriptors, 1,079 easy and 1,079 hard queries) in turn, five
times, on the same cores of a shared AMD EPYC (Zen 4) virtual machine. Other work ran on its other cores. Times are CPU,
as the mean of easy and hard.

**Ours**, at `6f9fed5`. `mosaic cluster up --peers 8` on ext4, `mosaic load preload --copy-set`, a restart with
`--no-adapt` on three cores, and `bench/search_cpu.py` on a fourth, with 4 searches in flight. The time is the sum over
the peers.

**Faiss 1.15**, built from its repository with AVX-512, with Debian's OpenBLAS on its AVX-512 kernels, huge pages and one
thread, in process. The index is `OPQ32,IVF16384,PQ32x4fs` over RootSIFT, with the rotation trained for 4-bit codes and
fast-scan implementation 10. Lists are assigned by `HNSW16,SQfp16`. A query finds its lists through
`IVF128,PQ32x4fs,RFlat` with 4 probes. Its first descriptors each fetch k neighbours and vote (d_k - d) / d_k, once for
each image, and votes are divided by the root of the image's size. The time runs from bytes to the top ten. Faiss gives
no verdict, keeps one copy in memory, and always returns ten results.

Each side's setting is the cheapest of some twenty that reached the recall on this set. Our weights and efforts were
chosen on set 1.

## Results

| | hard recall@1: mean (range) | CPU, ms: median (range) |
| --- | --- | --- |
| Mosaic, `max_words=36` | 0.964 (0.960 to 0.968) | 0.88 (0.83 to 1.11) |
| Faiss, 1 list, k 6, 176 descriptors | 0.961 | 1.65 (1.63 to 1.71) |
| Mosaic, `max_words=104` | 0.981 (0.980 to 0.982) | 1.61 (1.49 to 1.77) |
| Faiss, 2 lists, k 4, 192 descriptors | 0.980 | 2.37 (2.33 to 2.57) |
| Mosaic, default | 0.976 (0.975 to 0.979) | 1.38 (1.27 to 1.40) |
| Mosaic, `exhaustive` (one run) | 0.987 | 5.4 |
| `2569852` on the same files, `max_words=40` (three runs, afterwards) | 0.965 | 1.23 (1.21 to 1.31) |
| the same, default (four runs) | 0.974 | 1.74 (1.69 to 1.75) |

- With 16 searches in flight the two settings took 0.88 and 1.50 ms. One of those ten runs was told `busy`, and ended.
- Easy recall was 1.000, except that 36 words lost up to three queries. Our recall varies between runs, probably because
  each holder has cells of its own.
- Recall is so flat near 0.98 that 0.004, which is its standard error, costs a sixth more CPU.

## Measured again, after one look and packing

Only the first 16,000 images of a later draw of the copy set, with 1,077 easy and 1,077 hard queries, on a crowded machine. The program was
at `09b1df1`, and its changed parts were not profile-guided. Faiss 1.15 was built as above, with 4,096 lists (`experiments/beside_faiss.cpp`). Three runs in turn:

| | hard recall@1 | CPU, ms |
| --- | --- | --- |
| Mosaic, `max_words=28` | 0.967, 0.962, 0.961 | 1.17, 1.07, 1.04 |
| Faiss, 1 list, k 6, 144 descriptors | 0.960 | 1.56, 1.17, 1.43 |
| Mosaic, `max_words=80` | 0.981, 0.979, 0.978 | 1.59, 1.66, 1.60 |
| Faiss, 2 lists, k 6, 192 descriptors | 0.981 | 2.54, 2.07, 2.68 |

The medians give 0.75 of Faiss at 0.96 and 0.63 near 0.98, so half is still missed. The second figure flatters us, since our recall was 0.002 lower: with 8,192
lists, one run of Faiss reached 0.979 in 2.2 ms, and 0.977 in 1.65.

## Measured a third time, with proofs

A new draw of 16,000 images, with 3,231 easy and 3,231 hard queries, at `ed9ec88`. Faiss 1.16 was built as above. Its settings are the best of 24, with 4,096 or 8,192 lists, and were then trimmed to the recall.
Both sides ran on four cores of a machine that was otherwise full. Three runs in turn:

| | hard recall@1 | CPU, ms | over Faiss |
| --- | --- | --- | --- |
| Mosaic, `max_words=28` | 0.960, 0.960, 0.961 | 1.54, 1.17, 1.31 | **1.23** |
| Faiss, 1 list of 4,096, k 6, 132 descriptors | 0.962 | 0.93, 1.22, 1.06 | |
| Mosaic, `max_words=64` | 0.980, 0.979, 0.979 | 1.86, 1.65, 1.64 | **0.91** |
| Faiss, 2 lists, k 4, 180 descriptors | 0.980 | 1.92, 1.79, 1.80 | |
| Mosaic, `max_words=1` (one run) | 0.247 | 0.80 | |

Most of the change is Faiss's, which is a quarter to a third quicker than last time. A search for one descriptor already takes 0.8 ms, and half of Faiss is 0.53 and 0.9. So no change to the lookups can meet the target.
With 40 words the store takes about a fifth, the kernel 21%, and the C library, mostly allocating and copying, 11%. No function has over 6.4%.
Eight peers that sleep between messages probably lose more to a full machine than one busy thread does, but we have no quiet run to show it.

## As the collection grows

`bench/growth.py` on synthetic images, with files in memory. Medians and ranges of two or three runs:

| peers | images | words | CPU, ms | signatures | hard recall | false alarms in 2,000 |
| --- | --- | --- | --- | --- | --- | --- |
| 8 | 10,000 | 15 | 1.07 (1.03 to 1.23) | 77,000 | 0.910 | 0 |
| 8 | 100,000 | 15 | 1.35 (1.33 to 1.38) | 95,000 | 0.888 | 0 |
| 3 | 15,000 | 8 | 0.91 (0.89 to 1.05) | 89,000 | 0.913 | 0 |
| 3 | 150,000 | 56 | 1.44 (1.29 to 1.48) | 106,000 | 0.869 | 0 |

- The target is 1.5 times the CPU. Eight peers take 1.27. Three peers send no messages, so nothing dilutes their cache
  misses, and run by run they take 1.37, 1.41 and 1.67.
- The first searches after loading 100,000 images took 4.6 ms, with 137,000 signatures. Lookups set off merges that a
  bulk load puts off, and the script now waits for those.
- Ten times the images cost 2 to 4 points of synthetic hard recall. Synthetic descriptors survive at random, so
  [pruning](pruning.md) cannot choose among them. The first release had 0.921 at 10,000, in one run on a load of its own.

## Choosing the default

On set 1, 80 words at effort 8 gave 0.974 where 80 at effort 6 gave 0.969, with no margin over the target of 0.97. More
words at less effort cost the same and send more messages. The idealised index had suggested few and deep lookups. The
real one gains little beyond effort 12.

## Where the time goes

A search takes about 0.5 ms whatever it asks, and 11 us for each descriptor. With 40 words, by `perf`:

| part | share |
| --- | --- |
| lookups in the store; with 80 words it is 45% | 31% |
| the kernel: sockets, wake-ups and switches | 16% |
| comparing the best candidate with the query | 8% |
| the allocator, from many callers | 5 to 9% |
| choosing descriptors and words, before its last speed-up | 6% |
| the query's id, of which BLAKE2b is 3% | 5% |
| the rest: HTTP, JSON, routing, records, encryption | no function above 2% |

A lookup reads about 40 KB, half centres and half signatures, as fast as this processor reads scattered memory
([cells.md](cells.md)). So only fewer bytes would help, and the one design we know for that, two copies of each
signature, does not fit the disk's budget. Most queries that we miss bring no hit of their original at all, so neither
votes nor verdicts can recover them.

What paid: choosing descriptors by promise, which halves the lookups ([pruning.md](pruning.md)); comparing images in
tiles, from 400 to 80 us; prefetching whole cells, a fifth of a lookup; and reading fewer candidates that only chance had
raised ([scores.md](scores.md)).

What did not:

| idea | result |
| --- | --- |
| votes fitted by logistic regression, with up to seven features | within 0.004 of the squared distinction, either way |
| huge pages for the heap, no address randomisation, no fast bins in `malloc` | lost in a noise of 5% |
| jemalloc or mimalloc | about 5% on busy peers, for memory that we lack ([transport.md](transport.md)) |
| prefetching centres two parents ahead | 1% |
| computing the id only when a hit has distance 0 | not built: it would save 6%, and make the promise to find an identical image rest on postings alone |
| stopping once a copy is certain | not built: see [pruning.md](pruning.md) |

Two things misled us. We began on tmpfs, which caches files in small pages, where ext4 can use large ones: with files
written in aligned 2 MiB pieces a dependent random read took 300 ns, against 470 with pieces of 256 KiB. And bursts of a
few seconds at 1,500 searches a second used to set off splits for traffic, which raised the cost to 7 to 10 ms a search.

## Kernels

Nanoseconds on a busy machine, best of 15. The results are the same bit for bit.

| | AVX-512 VNNI | AVX2 | portable |
| --- | --- | --- | --- |
| encode a descriptor | 39 | 41 | 77 |
| distances to 8 centres | 16 | 21 | 106 |
| a distance, among 300 | 1.8 | 2.6 | 13 |

A centre is itself a code of 64 bytes, so the 36,000 splits behind 250,000 words hold 17.4 MiB of centres. Rounding adds
about 11 to squared distances of several hundred.
