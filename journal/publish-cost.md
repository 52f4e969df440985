# What a publish costs

**Problem.** A publish on 8 peers, with four durable copies and word splits, should cost no more CPU than Faiss takes to
add one image in memory. `bench/store/publish_cost.py` counts from an empty network until the peers are at rest again,
so work that is put off still counts. **The target is missed**, by a factor of two. By the profile below, a store that cost
nothing would only bring it level.

Milliseconds of CPU an image. The two programs ran in turn, and every run is shown.

| | 0.1.0 | now | Faiss |
| --- | --- | --- | --- |
| 30,000 images of copy set 2, on 4 cores of a crowded machine (`23dd4bf`) | 5.64, 5.26, 5.49 | 4.85, 4.64, 5.02 | 1.96 to 2.48 |
| 25,000 synthetic images, on 32 quiet cores | 7.58, 6.77, 6.24 | 6.08, 5.74, 6.51 | |
| the same with 256 publishes in flight, not 32 | 7.50, 6.80, 6.12 | 5.45, 5.78, 5.75 | |
| the store alone, 8 million postings, in µs a posting (`82aa0ac`) | 2.40, 2.39, 2.17 | 1.66, 1.55, 1.62 | |

The quiet runs are from a build shortly before `23dd4bf`. Faiss is the index of [search-cost.md](search-cost.md); with
HNSW to assign its lists it takes 4.2 to 7.0. We do not know why the quiet machine is dearer: it may be the images, or
that peers with cores of their own sleep and wake more. "Now" includes all other changes since 0.1.0, one of which
gives a named publish one more write.

## Where the time went

`perf` over all peers while they took 20,000 to 25,000 images of copy set 1. The machine was crowded and the same run
varied by a quarter, so shares are more reliable than times.

| | 0.1.0 | now |
| --- | --- | --- |
| workers: training, cells, merging, writing files | 37% | 28% |
| the store on the peer's thread: tails, names, the log | 15% | 13% |
| syncs and freeing files | 7% | 8% |
| everything else: 190 datagrams, wake-ups, the allocator, hashes and signatures | 41% | 51% |
| of all that, finding nearest centres | 14% | 10% |

"Everything else" is about what Faiss takes by itself. It moves 230 KB for each image: the postings and the record's
body, which repeats their codes, each to four holders. Faiss also trains beforehand, and we count our training.

I had expected word splits to copy lists again and again. They do not: a word's limit grows with the collection, so 8
peers split once or twice. But the first split came 3 s late, by which time 710,000 postings had to be copied. Its
holder now looks four times a second, and 125,000 to 420,000 are.

## What was built

`store_bench` with 4 to 5 million postings in 16 lists, until at rest. Each step includes those above it.

| step | µs a posting | on the peer's thread | bytes written |
| --- | --- | --- | --- |
| 0.1.0 | 2.14 | 0.60 | 715 |
| many codes at once; cheaper k-means; merges copy signatures; unsearched tails get no cells | 1.50 | 0.32 | 719 |
| an unsearched store merges and trains at 16-fold growth | 1.20 to 1.27 | 0.31 to 0.39 | 616 to 656 |

**Many codes at once.** One code against 16, 48 and 176 centres took 29, 50 and 142 ns. Eight abreast take 12, 31 and
108 each, which is one multiplying instruction a cycle: no more is to be had from the kernel. To have eight codes for
the same centres, a merge now goes twig by twig.

**Cheaper k-means.** I assumed that k-means++ earned its pass over the sample. For cells it does not. With fresh trees,
at effort 4, as the share of lookups whose first hit is the original:

| start, rounds | k-means++, 6 | random, 4 | **random, 5** | random, 6 |
| --- | --- | --- | --- | --- |
| original first | 0.0912 | 0.0906 | 0.0913 | 0.0914 |
| signatures compared | 467 | 463 | 462 | 459 |

Fewer rounds, the first on parts of the sample, gave uneven cells, and 6 to 22% more signatures. Words still start
from k-means++, since each of their eight centres matters. Two lookup tests failed with four rounds. Their limits are
tight: over eight seeds, each start in the table failed at least one of them.

**Tidying for nobody.** A list that is trained and merged during a bulk load is trained and merged again before anyone
reads it. Waiting longer saves less than it seems to, because the last training is the largest and has to be done
anyway. A search that comes straight after the last write pays little more than it did: at effort 8, 2,888 signatures
against 2,594, with recall 0.981 in both. At rest they are 1,057 and 1,049. That was one run, which ended its load
with 196 segments. Others ended with up to 536, where 0.1.0 has about 200, and their first lookups were not timed.

One mistake: once long lists were trained one at a time, to save memory, those still waiting were first merged and then
rewritten for their new tree. A list that is due for training no longer merges.

## Not built

| design | at most | why not |
| --- | --- | --- |
| one holder trains and assigns cells, and the others copy them | 10% | holders would have to agree on trees through fills and changes of first holder, and the target would still be missed |
| no cells at all until the first lookup | 3% | that lookup would scan whole lists, and a network that is searched gains nothing |
| keep the twigs when training again, and train only leaves | 4% | a lookup would read up to twice as many cold centres |
| reuse the sample's twigs in the merge after training | 2% | state that must pass from one job to the next |
| reuse the buffers of value files | 2% | 2.5 MiB, which a [full-size peer](peer-memory.md) cannot spare |
| write new logs over old ones | 5% | changes what a power cut can leave behind |

These shares are estimates from the profile. I also thought that holding syncs back would gain a fifth, since one
run with 256 publishes in flight did. On the quiet machine a quarter of the syncs saved only 5%.

## A very large peer

`store_bench --words 12 --images 280000` on tmpfs: 84 million postings, in lists of 7 million, at 1.65 µs each. It kept
185 bytes a posting, never had 2% more than that while merging near the end, and had 3,500 files with at most 31 open.
Private memory was 150 MiB at rest and 193 at most, and the longest hold-up of the peer's thread 7 ms. What does not
scale is a list that long: a lookup compared 2,480 signatures instead of about 1,000.
