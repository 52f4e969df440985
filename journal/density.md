# Finding a copy among 400 million images

**Problem.** A lookup scanned a fixed number of [cells](cells.md). Cells shrink as a collection grows, while an edit moves a code as far as ever. No test showed
it, since ours have about 100,000 images. A prototype of the measurement below estimated that hard recall@1 falls to 0.95 for pictures and 0.76 for synthetic images.
Strangers cost only 1 to 4 points of that. This is the share of true matches, among a list's best three, that its lookups scanned:

| images (prototype) | 100,000 | 1 million | 10 million | 100 million | 400 million |
| --- | --- | --- | --- | --- | --- |
| photographs | 0.99 | 0.88 | 0.73 | 0.54 | 0.48 |
| synthetic | 0.97 | 0.71 | 0.52 | 0.35 | 0.29 |

## Result

**Every figure at 400 million is extrapolated**, 4,000-fold for synthetic images and 6,200-fold for photographs. None of these queries was used for tuning.

| hard recall@1 | pictures | their bare descriptors | synthetic |
| --- | --- | --- | --- |
| queries | 2,161 | 2,161 | 5,000 |
| measured with whole lists, among 64,796 views and 120,000 synthetic images | 0.994 | 0.994 | 0.959 |
| at 400 million, before (prototype) | 0.95 | 0.92 | 0.76 |
| with deeper scans, the beam and firm bits | 0.983 | 0.977 | 0.902 |
| and with the search's three changes | 0.987 | 0.983 | 0.911 |
| **the same, from twice as many lists** | **0.984** | **0.979** | **0.912** |
| target | 0.98 | 0.97 | **0.92, missed** |
| if strangers keep coming nearer as fast as so far (`--bend 0`) | 0.977 | 0.969 | 0.886 |
| if pairs fare by their distance alone (`--by-distance`) | 0.986 | 0.979 | 0.895 |

The queries' standard error is 0.003, and 0.004 for synthetic images. The choice of lists adds about as much. Easy recall@1 is 0.999 for 1,000 pictures, and 1.000 for 1,666 synthetic
images. The original is also called a `copy` in 0.948, 0.957 and 0.862 of the hard searches. The tuning half gave 0.922 for synthetic images with only one of the
search's changes, and for a while we thought that target met.

## Method

`density_bench` uses the product's seed for 60,000 peers, its filing, plans, cells, votes and verdicts, and no network.

1. Strangers are streamed past the queries, and each descriptor keeps its 32 nearest. The real ones are 6,480 photographs with their quarters and negatives.
2. Each descriptor's distances are carried on to 400 million, by the slope of its own neighbours. This is the extrapolation.
3. The store builds 60 to 100 lists at full length, 5 to 6.5 million postings on average, of Gaussian strangers with each word's covariance. The queries' real descriptors are looked up there.
4. Whole searches draw each lookup's outcome from a measured one at a like distance.

```sh
python3 bench/density/make_features.py PHOTOS features    # 15 core-minutes
build/bin/density_bench real --photographs features       # 20 core-minutes
build/bin/density_bench synthetic --queries 5000 --lists 72
```

The prototype checked the model where it could. From 100,000 to 10 million synthetic images it predicted 0.957 and found 0.947. Gaussian lists gave 0.903 there, and actual ones 0.896.
For real pairs, the model had 0.77 share the scanned cells, where 0.83 did. So it flatters synthetic images by a point or two, and is a little hard on real cells. It lacks
striped words, splits for traffic, a picture's further views, and the many shots of one landmark or logo that a real collection has.

## In the store

**Depth.** A holder judges the images by the list's length and the number of words, and scans in proportion to their root: about 15,000 to 17,000 signatures at 400 million, where it scanned 1,900. That
takes no datagram, and changes nothing below 3 million images. By the prototype, this gains most:

| signatures | 3,000 | 6,000 | 12,000 | 24,000 |
| --- | --- | --- | --- | --- |
| bare descriptors | +0.021 | +0.041 | +0.047 | +0.051 |
| synthetic | +0.062 | +0.102 | +0.125 | +0.146 |

**The rest** is from `experiments/deep_cells.cpp`, with three lists of 6 million and 5,500 pairs of each kind. The figures are the share of near pairs that 17,000 signatures keep.

| choice of cells | photographs | synthetic | |
| --- | --- | --- | --- |
| a posting follows the nearest centre of each level, as before | 0.768 | 0.649 | |
| it lies in the nearest leaf of 4 twigs | 0.811 | 0.707 | |
| **of 8** | **0.817** | **0.717** | worth scanning 70% more. A merge takes about 1 µs more for each posting that it places |
| of 24 | 0.811 | 0.716 | lookups no longer reach those twigs |
| of 8, and lookups follow 32 twigs instead of about 55 | 0.782 | 0.673 | |
| or 64, under 24 branches | 0.821 | 0.723 | |
| a further round of k-means over all leaves, on the sample | 0.823 | 0.719 | not built |
| on 4 million codes | 0.826 | 0.721 | not built |

[cells.md](cells.md) had found no gain in placing by a wider search, because a shallow lookup cannot afford to follow it. A deep one follows dozens of twigs anyway. So only trees of three levels have a beam.
A stored tree keeps the placing that it was trained with, and every lookup first scans the home that this placing gives its code. That is why an exact code is always found, in old stores too.

| ranking of the scanned postings | photographs | synthetic |
| --- | --- | --- |
| every turned bit counts once, and 6 codes are read, as before | 0.793 | 0.689 |
| **firm bits count three times** | **0.804** | **0.698** |
| four weights, 1, 3, 5 and 7 | 0.803 | 0.702 |
| firm bits, and the distance to the twig or the leaf | 0.805 | 0.699 |
| firm bits, and 4 or 9 codes read | 0.802, 0.807 | 0.694, 0.702 |
| the limit: every code read | 0.818 | 0.717 |

I had expected signatures to lose much among ten times as many rivals. They lose 2%, and the cells all the rest.

The first version of the beam could hang a peer. Choosing many centres bisected for a bound, and never ended if a level had fewer centres than were wanted. The test of trees with few children found it.

## In the search

Two thirds of the missed originals have no hit at all. Each change by itself, on the tuning half, where the store's changes had given 0.976, 0.970 and 0.915:

| change | pictures | bare | synthetic | cost |
| --- | --- | --- | --- | --- |
| **the images with several hits share a vote of 0.3** | +0.004 | +0.003 | +0.001 | none |
| **a lookup's worth takes the root of its descriptor's chance** | +0.005 | +0.002 | 0 | 2% more lookups |
| **a possible candidate needs 1.2 times the votes of chance, not 1.6** | +0.003 | +0.002 | +0.007 | 0.1 to 0.75 more records. Unrelated photographs among 4,500 read 1.3, not 1.1 |
| a word's weight to the power of 1.5 | +0.002 | +0.001 | +0.004 | none, but it added nothing to the second row |
| 16 more words | | +0.004 | +0.008 | 9% more datagrams |
| prefer descriptors that are far from every centre | −0.001 | +0.001 | +0.011 | 2 to 3% fewer true hits for photographs |

- The model's strangers never recur, and real textures do. So the first row is an upper bound. Where many images recur, the vote is spread too thin to matter.
- With OpenCV's SIFT among 16,000 images, the first two rows together lost 2 queries of 1,615, which is noise.
- The last row would have met the synthetic target for nothing. But it seems only to have learnt that the generator's edits add descriptors from clusters that the vocabulary knows, and photographs lose by it. We left it out.
- Breadth does not close the gap cheaply either: 24 more words gave 0.918 on the reported half. Datagrams set the wait, so we did not pay that for synthetic images.

## What a lookup costs

`store_bench SLICE DATA --words 1 --images 26700 --vocabulary-words 15000 --lookups-per-call 1`, with one list of 8 million lookalikes of photographs' codes, on a Zen 5 whose other 28 cores were busy.

| | signatures | µs of CPU |
| --- | --- | --- |
| as deep as in a small collection | 2,765 | 9 to 10 |
| effort 6, which most lookups have | 12,273 | 25, 35 |
| **effort 8**, a little above a search's mean | 16,327 | **32 to 47, about 39** |
| effort 12 | 24,431 | 50, 64 |
| effort 8, with the list in one segment instead of five | 15,981 | 29 to 40, about 33 |
| effort 8, with only 21 bytes a posting cached | 16,271 | 132, 165; with the waits 186, 284 |

The target of 40 µs is met there without margin, and **missed on a second machine**. On that otherwise idle EPYC virtual machine, with lookalikes of synthetic codes, effort 8 took 145, 118 and 88 µs in three runs.
Shallow lookups were two to three times slower too, and we did not find out why. Asking for signatures 1,000 ahead instead of 320 had seemed to save 8% on the first machine, and saved nothing there.

**Roofline:** 16,327 signatures are 4,100 cache lines, and the centres up to 1,900 more. A bare loop over scattered kilobytes takes
[5 to 6 ns a line](cells.md#what-else-a-lookup-waits-for), so the signatures alone need 20 to 25 µs. In a profile they take 42%, the tree 17%, and finding and checking some 450 pieces of cells 16%.

One segment keeps each leaf together, and I had expected it to halve the time. It saves a sixth, and raises the store's peak memory from 33 to 68 MiB, more than a whole peer may have. Not built.

## Two targets that we miss

**30 bytes of page cache a posting.** Signatures and their row numbers take 21. But a lookup then reads its six rows from the disk, and takes 150 µs instead of 40. For a full-size peer's 18 lookups a second that is 2.7 ms and
110 reads. The 40 µs need all 112 bytes. The prototype put image keys beside the signatures and read no row, in 26 bytes. It lost 0.003 of real recall and 0.025 of synthetic, and hits would have neither keypoints nor versions. Recall comes first.

**30 kB of disk for a copy.** It stays at 57: 300 postings of 115 bytes, and a record of 21 kB. The prototype's estimates, with the share that is also called `copy`:

| postings, and codes in the record | kB | pictures | synthetic |
| --- | --- | --- | --- |
| 300, 300 | 57 | 0.981 (0.95) | 0.902 (0.86) |
| 150, 300 | 39 | 0.978 (0.95) | 0.868 (0.82) |
| 150, 150 | 29 | 0.977 (0.93) | 0.865 (0.75) |

The last row loses two points of verdicts, where one was allowed. Codes of 3 bits in postings saved 5 kB and lost 0.006 and 0.04, because they fall into the wrong cells.
The middle row is the next step if disk becomes the limit. It needs a filing that can leave a descriptor out, which repair, clean-up and the audit must then understand.
Half of all descriptors could also no longer [find their image alone](lone-descriptors.md). We built none of them.
