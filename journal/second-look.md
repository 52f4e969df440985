# Recall as the network grows

The second look has since given way to [one look](one-look.md).

Synthetic hard recall@1 was 0.93 in a small network, 0.86 with a full-size vocabulary and 0.74 at
[five million images](large-collections.md), where the targets assume 0.96. An exhaustive search still found 0.975.

## Method

`experiments/second_look.cpp` fills real stores in one process, and searches them with the product's pruning, votes and
verdicts. It gave 0.78 at 900,000 images where 128 machines had given 0.786 at a million. We varied the promise in a patched
copy of `pruning.cpp`. Each synthetic figure is one run of 3,000 hard queries (2,000 with under 4,000 words), with a
standard error of 0.004 at 0.95. The photographs are a copy set of seed 3: 5,960 of them among 50,000 images, with 992 hard
queries. They served to choose as well as to report. "Mean lookups" weighs the kinds of query roughly as `mosaic load`
does: 25% hard, 39% easy, and 36% that have no copy.

## Where the recall went

With 900,000 images and 4,124 words:

| change from the old default | lookups | signatures | hard recall | some hit of the original |
| --- | --- | --- | --- | --- |
| none | 100 | 106,000 | 0.779 | 0.813 |
| 8 hits a lookup | 100 | 106,000 | 0.764 | 0.819 |
| always read 4, or 16 candidates | 100 | 106,000 | 0.796, 0.808 | 0.813 |
| effort 24, or 64 | 100 | 308,000, 807,000 | 0.798, 0.792 | 0.838, 0.840 |
| two words a descriptor | 160 | 169,000 | 0.830 | 0.859 |
| 160 descriptors | 201 | 213,000 | 0.910 | 0.935 |
| all 300 | 378 | 406,000 | 0.952 | 0.975 |
| all 300, nearly as `exhaustive` asks them | 534 | 830,000 | 0.966 | 0.984 |

So the loss is breadth. Six in seven of the missed queries brought no hit of their original. That rules out a second round
that waits for a weak candidate: there is none to support.

We had blamed the collection's size, but the vocabulary matters more. The old default found 0.909 and 0.876 with 64 words and
2,000 or 200,000 images, and 0.83 with 4,124 words and only 15,000.

## Spreading the descriptors

The old choice was worse than chance on synthetic queries, 40% of whose descriptors lie in eight hot clusters and seldom
have an original. Such descriptors resemble each other, and the query alone shows that. With 80 descriptors:

| a descriptor loses | 900,000 images, 4,124 words | photographs, 4,285 words |
| --- | --- | --- |
| nothing | 0.779 | 0.978 |
| 0.15 for each other one within 700 | 0.889 | 0.962 |
| 0.08 | 0.884 | 0.971 |
| 0.3 for each within 600, up to 5 | 0.890 | 0.969 |
| 0.15 for each **likelier** one within 700 | 0.856 | 0.975 |
| **0.3 for each likelier one within 700** | 0.869 | 0.973 |

**This gain belongs to the generator.** In photographs a crowded descriptor finds its original as often as a lone one, and some
hard edits have no other evidence. So we took a rule that spares the best of each crowd, and gave up two synthetic points.
It costs photographs 5 queries of 992 in one look, and nothing in two. In `bench/pictures`, on 8 peers, one of 4,966
searches was gained and one lost, and no verdict's share changed. Comparing the pairs takes 50 to 70 µs.

## One look or two

The synthetic edits are others than those above. Recall, and in brackets the mean lookups and those of a query without a copy:

| | 900,000 images, 4,124 words | 600,000 images, 253,596 words | photographs, 250,783 words |
| --- | --- | --- | --- |
| the old default | 0.776 (100) | 0.833 (176) | 0.961 (175) |
| 80 descriptors, spread | 0.864 (100) | 0.812 (108) | 0.943 (108) |
| 160, not spread | 0.905 (201) | 0.865 (217) | |
| 160, spread | 0.931 (201) | 0.893 (217) | |
| 80, then 120 lookups | 0.940 (148, 220) | 0.902 (158, 228) | |
| **80, then 250** | 0.961 (200, 350) | 0.937 (211, 358) | 0.969 (203, 358) |
| the same, not spread | 0.950 (206, 350) | 0.919 (217, 358) | 0.970 (203, 358) |
| the same, the second at effort 16 | 0.964 | 0.937 | |
| the same, always reading two candidates | 0.964 | 0.939 | |
| 80, then 400 | 0.970 (261, 500) | 0.950 (273, 508) | |

No setting gave a false `copy`, in 1,000 unrelated synthetic queries each. Always reading two candidates gave nine in ten
of them a `similar` result, where under half get one now.

250 is the most that keeps a full-size network's mean lookups within a quarter of what they were. **It misses 0.96 there**, and so
does 400. A first look of 64 or 48 descriptors would save under a tenth of the mean, but it is all that a search has for finding a
second, harder copy. Shrinking it from 130 to 80 at full size already costs that search 2 points.

On 300 real peers of one busy machine, with 4,124 words and 3,000 images. Three runs of 15 s in turn, at 60 searches a second:

| | hard recall | p99, ms | datagrams a search | CPU a search, idle cost included, ms |
| --- | --- | --- | --- | --- |
| the old default | 0.83, 0.86, 0.86 | 7.9, 11.7, 10.9 | 163 | 15.6, 16.8, 16.3 |
| 160 descriptors, spread | 0.94, 0.96, 0.97 | 11.2, 14.1, 15.4 | 191 | 20.6, 19.4, 19.1 |
| 80, then 120 | 0.94, 0.95, 0.97 | 17.1, 17.1, 14.2 | 204 | 22.0, 19.3, 19.6 |
| **80, then 250** | 0.98, 0.97, 0.99 | 18.7, 18.5, 11.8 | 210 | 22.6, 22.1, 18.2 |

So **the p99 rises by about 70%**, as [we had feared](pruning.md#asking-in-rounds-and-stopping-when-certain). One look with the
same mean raises it by 30%, and finds 3 to 4 points less in large collections. Choosing the second look also holds the peer's
thread for 0.3 to 1 ms.

## At ten million images

The [large run](large-collections.md) had 4,124 words and holders of 0.3.0, and its client-only askers took the settings as
search parameters. One pass of 2,017 hard queries for each, with no false alarm:

| old default | spread | then 120 | **then 250** | with effort 16 | always reading four | then 400 | `exhaustive` |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 0.717 | 0.826 | 0.919 | **0.946** | 0.955 | 0.950 | 0.957 | 0.973 |

At 450 searches a second, the p99 went from 19 and 22 ms to 35, 33 and 32, and the holders' CPU from 23 to 40 ms a search. The
first 20 s, on cold caches, had a p99 of 163 ms and 2% `busy`. We kept the default, which **misses 0.96 here too**. Effort 16
would send no more messages, but it scans over twice the cells in stores that outgrow memory, and we did not time it.

## When to look again

| option | why not, or why |
| --- | --- |
| a budget from the list lengths that holders report | Not built. A failed lookup would change the estimate, and so what is pruned. |
| start when the first look awaits only stragglers | Not built. It would hide part of the wait, but timing would decide what is pruned. |
| stop at the query's own image | Whoever searches by a published picture wants its copies. |
| **a budget from the number of words** | Chosen. Lists split at 4 million postings, so words follow a large collection too. |

A failure can still hide a copy and so cause a second look. It can never spare one, and one that is due when time runs out
counts as `failed`.

Below 256 words there is no second look, to keep small networks' p99:

| words, images | the old default | spread | then 60 lookups | then 120 |
| --- | --- | --- | --- | --- |
| 64, 2,000 | 0.909 | **0.951** | 0.982 | 0.988 |
| 64, 200,000 | 0.876 | **0.927** | 0.963 | 0.979 |
| 512, 20,000 | 0.867 | 0.922 | 0.963 | **0.977** |

So a few peers with many images stay under 0.96 on synthetic edits. On 16 real peers with 30 words and 2,000 images, five runs
in turn with 0.3.0's search on the same files gave these medians and ranges:

| | hard recall | p50, ms | p99, ms | CPU a search, ms |
| --- | --- | --- | --- | --- |
| before | 0.919 (0.914 to 0.939) | 2.00 (1.63 to 2.19) | 3.68 (3.09 to 3.88) | 2.86 (2.42 to 3.02) |
| after | 0.965 (0.956 to 0.971) | 2.12 (1.96 to 2.26) | 3.92 (3.60 to 4.14) | 3.06 (2.87 to 3.20) |
