# Synthetic images

**Problem.** Every measurement of speed and balance uses synthetic images. If their edits were easier than real ones, we
would prune too much and never know. And a load of millions of images, checked from many machines, cannot be stored.

**Choice.** Image *n* is computed from the seed and *n*. A descriptor is a mean, plus its cluster's offset, plus its own,
in RootSIFT's square-root space. An offset is the signed sum of four rows from a table of 1,024, whose variance falls off
with rank as 1 / (rank + 7)². Real RootSIFT's components 1, 8, 32 and 128 have variances 0.042, 0.013, 0.0019 and
0.00005 of a total of 0.36, so equal noise in all 128 dimensions would have been the wrong model. Clusters are hashes
too, so eras cost no memory. Fitting a model to the photographs was not tried: it would have to be committed, and they
state no licence.

An edit keeps a share of the descriptors, with noise, and replaces the rest. The replacements are what makes 40% of a
query hot while only 5% of postings are.

## Calibration

`bench/copy_set_statistics.py` on the copy set (seed 1) and on the generator's output. Percentiles 10, 50 and 90;
distances are between unit vectors, and counts are of a query's descriptors.

| | photographs | first guess | now |
| --- | --- | --- | --- |
| distance between unrelated descriptors | 0.70, 0.85, 0.98 | 0.68, 0.81, 0.94 | 0.67, 0.82, 0.95 |
| to the nearest of 300,000 unrelated | 0.30, 0.38, 0.43 | 0.29, 0.38, 0.46 | 0.29, 0.37, 0.45 |
| easy edit: within 0.15 of the original's | 23, 49, 81 | 65, 86, 108 | 26, 45, 68 |
| easy: within 0.25 | 56, 91, 129 | 108, 142, 176 | 52, 93, 137 |
| hard edit: within 0.15 | 0, 5, 18 | 4, 9, 16 | 1, 5, 12 |
| hard: within 0.25 | 6, 22, 45 | 15, 31, 47 | 6, 21, 39 |
| hard: within 0.35 | 15, 40, 69 | 24, 45, 66 | 15, 39, 68 |

The first guess had the right spread and edits that were too kind, most of all in the tail that decides recall. Raising
the noise was not enough (hard, within 0.35: still 24 at the tenth percentile). The surviving share had to be uniform
between pictures, not bell-shaped.

Through a real network the synthetic hard edits are somewhat harder than real ones: recall@1 was 92.4% among 2,000
synthetic images (Zipf-weighted) and 97.6% among 6,000 photographs, on commits minutes apart. A likely cause, not
tested: a real hard edit often has far fewer than 300 descriptors (91 at the tenth percentile), so pruning removes less
of it. Synthetic images have no keypoints, so they exercise no geometry.

## Speed

An image takes 85 to 120 µs on a busy machine, down from 154 with a table of 4,096 rows and floating-point scaling.
Forcing 16-bit multiplies in the offsets, which the disassembly suggested, changed nothing measurable and was dropped.
