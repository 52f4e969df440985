# What a search costs, beside Faiss

The target was half of Faiss's CPU at the same hard recall, at 0.96 and at 0.98, summed over 8 peers with HTTP and
encryption. **It is missed, narrowly: we take 0.60 of Faiss at 0.96, and 0.55 at 0.98.**

## Method

Both sides searched copy set 2 (100,000 images, 30 million descriptors, 1,079 easy and 1,079 hard queries) at the same
time, on a shared 32-core AMD EPYC virtual machine whose load average was 70 to 130. All times are CPU times, and are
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
| Mosaic, `max_words=36` | 0.953 to 0.968, mean 0.958 | 1.23 (1.03 to 1.32) | 10 | 12 |
| Mosaic, default | 0.975 to 0.983, mean 0.979 | 1.97 (1.61 to 2.03) | 14 | 17 |
| Mosaic, `exhaustive` (one run) | 0.987 | 7.0 | 69 | 92 |
| Mosaic, default, a tenth of the images | 0.986 to 0.990 | 1.55 (1.47 to 1.70) | 20 | 23 |
| Faiss C(32,4), 1 list, k 6, 192 descriptors | 0.961 | 2.04 (1.95 to 2.69) | | |
| Faiss C(32,4), 2 lists, k 6, 192 descriptors | 0.976 | 2.74 (2.62 to 3.00) | | |
| Faiss C(64,4), 2 lists, k 8, 224 descriptors | 0.980 | 3.58 (3.46 to 4.12) | | |
| Faiss C(64,6), 3 lists, k 8, 192 descriptors | 0.985 | 4.33 (3.89 to 4.55) | | |

- Easy recall by default was 1.000 in seven runs, and lost one query of 1,079 in two. With 36 words it lost up to three.
  Our recall varies between runs, probably because each holder has cells of its own.
- Straight after loading, with no restart and no options, one run gave 0.980 for 2.4 ms.
- An earlier series at effort 6, on another load of the same set, gave 0.965 for 1.52 ms with 40 words and 0.977 for
  2.18 ms with 80, beside Faiss's 2.60, 3.42 and 4.58. With 24 searches in flight instead of 4 it took a tenth less.
- Ten times the images cost 1.27 times the CPU, against a target of 1.5. The smaller network reads more records for its
  queries that match nothing, which flatters the ratio: the signatures compared rise by 61%, as cells fill up between
  trainings.
- Loading cost us 6.0 ms an image for four durable copies (7.1 to 7.7 in earlier loads). Faiss adds one copy in memory
  in 2.2 to 2.5 ms through C(32,4), or 6.4 to 6.9 through HNSW. So the target for publishing, no more than the former,
  is missed by a factor of 2.5.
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
only ten postings by their codes however many it scans. We first chose 80 words at effort 6. Set 2 gave 0.977 with
that, but a later check on set 1 gave 0.968 to 0.972, with no margin over the target of 0.97. Three runs each, on set 1:

| words, effort | 80, 6 | **80, 8** | 96, 6 | 96, 8 | 128, 4 | 128, 6 |
| --- | --- | --- | --- | --- | --- | --- |
| hard recall | 0.969 | 0.974 | 0.972 | 0.973 | 0.972 | 0.976 |
| CPU, ms | 1.9 | 2.1 | 2.1 | 2.3 | 2.1 | 2.6 |

So the default is 80 words at effort 8, which also sends the fewest messages. `exhaustive` uses 12, and gives 0.987 on
set 1 too.

## Where the time goes

The two settings imply about 17 us a lookup and 0.6 ms a search whatever it asks. With 40 words at effort 6, by `perf`:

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
