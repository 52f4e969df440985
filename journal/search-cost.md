# What a search costs, beside Faiss

The target was half of Faiss's CPU at the same hard recall, at 0.96 and at 0.98, summed over 8 peers with HTTP and
encryption. **It is missed, narrowly: we take 0.58 of Faiss at 0.96, and between 0.48 and 0.64 near 0.98.**

## Method

Both sides searched copy set 2 (100,000 images, 30 million descriptors, 1,079 easy and 1,079 hard queries) at the same
time, on a shared 32-core AMD EPYC virtual machine whose load average was 70 to 80. All times are CPU times, and are
inflated by that crowding.

**Ours.** `mosaic cluster up --peers 8` on ext4, `mosaic load preload --copy-set`, a restart with `--no-adapt` so that
no range moved during the runs, and then `mosaic load recall --concurrency 4`. The time is the sum over the peers. A
third of that command's searches match nothing and seldom read a record, which flatters us by a few percent.

**Faiss 1.15**, built from its repository with AVX-512, with Debian's OpenBLAS, huge pages and one thread, in process.
The index is `OPQ32,IVF16384,PQ32x4fs` over RootSIFT, with the rotation trained for 4-bit codes and fast-scan
implementation 10. Lists are assigned by `HNSW16,SQfp16`. A query finds its lists through `IVF128,PQ<m>x4fs,RFlat` with
p probes, written C(m,p). Its first descriptors each fetch k neighbours and vote (d_k - d) / d_k, once for each image,
and votes are divided by the root of the image's size. The time runs from bytes to the top ten, as the mean of easy and
hard. Faiss gives no verdict, keeps one copy in memory, and always returns ten results.

## Results

Medians and ranges of 9 runs of ours and 3 of Faiss.

| | hard recall@1 | CPU, ms | datagrams | KB |
| --- | --- | --- | --- | --- |
| Mosaic, `max_words=40` | 0.963 to 0.968 | 1.52 (1.40 to 1.64) | 11 | 12 |
| Mosaic, default | 0.973 to 0.981, mean 0.977 | 2.18 (2.07 to 2.35) | 15 | 17 |
| Mosaic, `exhaustive` (one run) | 0.990 | 9.4 | 72 | 94 |
| Mosaic, default, a tenth of the images | 0.980 to 0.983 | 1.94 (1.80 to 2.12) | 19 | 23 |
| Faiss C(32,4), 1 list, k 6, 192 descriptors | 0.961 | 2.60 (2.40 to 2.68) | | |
| Faiss C(32,4), 2 lists, k 6, 192 descriptors | 0.976 | 3.42 (3.23 to 3.89) | | |
| Faiss C(64,4), 2 lists, k 8, 224 descriptors | 0.980 | 4.58 (4.56 to 4.63) | | |
| Faiss C(64,6), 3 lists, k 8, 192 descriptors | 0.985 | 5.23 (4.19 to 5.49) | | |

- Easy recall was 1.000 by default, and lost one query of 1,079 in most runs with 40 words. Our recall varies between runs
  because each holder has cells of its own.
- With 24 searches in flight instead of 4, ours took 1.40 and 1.94 ms, beside Faiss's 2.87, 3.57 and 4.91 (one run).
- Ten times the images cost 1.12 times the CPU, against a target of 1.5. The smaller network reads more records for its
  queries that match nothing; the signatures compared rise by 6%.
- Loading cost us 7.3 to 7.7 ms an image for four durable copies. Faiss adds one copy in memory in 2.4 to 3.6 ms through
  C(32,4), or 6 to 12 through HNSW. So the target for publishing, no more than the former, is missed by a factor of 2.5.
- The choice of descriptors and the effort were tuned on copy set 1. The votes that vouch for a faint match
  ([scores.md](scores.md)) were chosen with both sets in view; they move recall by up to 0.005.

## Choosing the default

On copy set 1 through 8 peers, with an earlier rule for faint matches that lost about 0.003:

| effort, in 150 signatures | 32 words | 40 | 48 | 64 | 96 | all |
| --- | --- | --- | --- | --- | --- | --- |
| 4 | | 0.944 | | 0.968 | 0.969 | |
| 8 | | 0.960 | | 0.970 | 0.977 | 0.981 |
| 16 | 0.958 | | 0.968 | 0.974 | | 0.981 |
| 24 | 0.962 | | 0.968 | 0.975 | | |

The idealised index suggested few and deep lookups. The real one gains little beyond effort 8, probably because it ranks
only ten postings by their codes however many it scans. The default is 80 words at effort 6, and `exhaustive` uses 12.

## Where the time goes

The two settings imply about 17 us a lookup and 0.85 ms a search whatever it asks. With 40 words, by `perf`:

| part | share |
| --- | --- |
| lookups in the store, almost all of it waiting for memory | 27 to 36% |
| the kernel: sockets, wake-ups and switches | 17% |
| the allocator, from many callers | 6% |
| comparing candidates with the query | 5% |
| the query's id (sorting and BLAKE2b) | 5% |
| encoding, quantizing and pruning | 5% |
| the rest: HTTP, JSON, routing, records, encryption | no function above 1.5% |

No part is large. Every wake-up begins with cold caches on so crowded a machine, which a loop inside one process never
suffers, so a quiet machine should favour us; that is not measured.

What did pay, in order: choosing descriptors by promise, which halves the lookups ([pruning.md](pruning.md)); comparing
images in tiles, from 400 to 80 us; and reading fewer candidates that only chance had raised ([scores.md](scores.md)).

Two things misled us. We began on tmpfs, which caches files in small pages, where ext4 can use large ones: with files
written in aligned 2 MiB pieces a dependent random read took 300 ns, against 470 with pieces of 256 KiB. And bursts of a
few seconds at 1,500 searches a second used to set off splits for traffic, which raised the cost to 7 to 10 ms a search.

## Kernels

Nanoseconds on the same busy machine, best of 15. The results are the same bit for bit.

| | AVX-512 VNNI | AVX2 | portable |
| --- | --- | --- | --- |
| encode a descriptor | 39 | 41 | 77 |
| distances to 8 centres | 16 | 21 | 106 |
| a distance, among 300 | 1.8 | 2.6 | 13 |

A centre is itself a code of 64 bytes, so the 36,000 splits behind 250,000 words hold 17.4 MiB of centres. Rounding adds
about 11 to squared distances of several hundred.
