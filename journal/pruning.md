# Which descriptors a search looks up

A lookup is the unit of cost: 77 bytes out, about 120 back, a scan, and in a large network a datagram each way to a peer
of its own, any of which can be the slow one. Only one descriptor in twelve of a hard edit finds its original. So the
question is whether those can be told apart before asking.

## Method

`experiments/pruning_hits.cpp` builds an idealised index of the copy set (100,000 images, 30 million postings, full
codes compared in 4 cells of 256) and `experiments/pruning_curves.py` prints the tables. They give recall@1 on the hard
edits by votes alone. Choices were made on the set of seed 1, and **the tables are from seed 2**. The two sets draw
their queries and edits from the same 6,500 photographs. The standard error is 0.005 at 0.97.

## Choosing by what a descriptor looks like

With 64 words. The second row is where the design started.

| descriptors asked | 32 | 48 | 64 | 80 | 128 | all |
| --- | --- | --- | --- | --- | --- | --- |
| mean lookups | 32 | 47 | 62 | 77 | 119 | 233 |
| KB of questions and answers, computed | 6 | 9 | 12 | 15 | 23 | 46 |
| at random | 0.808 | 0.889 | 0.911 | 0.932 | 0.961 | 0.983 |
| farthest from a word's border | 0.851 | 0.906 | 0.937 | 0.952 | 0.964 | 0.983 |
| **by promise** | 0.937 | 0.954 | 0.967 | 0.971 | 0.977 | 0.983 |

We expected borders to matter most, and rare descriptors next. Both guesses were wrong. Single predictors, with 64
lookups on seed 1:

| prefer descriptors with | recall |
| --- | --- |
| nothing (random) | 0.907 |
| the greatest distance from the mean code, that is rare ones | 0.869 |
| the greatest distance from the query's other descriptors | 0.875 |
| the earliest place in the query | 0.889 |
| the fewest blank patches | 0.916 |
| the widest margin to a border | 0.926 |
| **the most gradient in the inner 2 x 2 of SIFT's 4 x 4 patches** | **0.956** |
| a linear fit of 12 such features, cross-validated | 0.967 |
| a fit of those, every level and every squared level (268 weights) | 0.968 |

Our reading is that such a descriptor belongs to a blob that dominates its surroundings, so it is detected again, and
that a crop or a tilt disturbs the outer patches first. Four features do as well as 268, so the first promise
was 12 x inner levels - 4 x outer levels - 250 x blank patches + 3 x margin. Fitting again on
seed 2 gives 12, -3.9, -280 and 3.8. With 33,000 words the margin's fitted weight is 18, but on seed 1 weights of 3, 6
and 12 gave the same recall there, and 12 lost a point with 64 words.

**Is there a better one?** We looked again, measuring the share of a query's true votes that its first 40 descriptors
bring, on queries left out of the fit:

| promise | share |
| --- | --- |
| the order of the query | 0.243 |
| the above | 0.383 |
| the above, with the distance to the query's nearest other descriptor, or to the word's centre, or the density there | 0.376 to 0.383 |
| a neural network with 16 or 64 hidden units | 0.373, 0.397 |
| **a logistic fit of sums over kinds of patch** | **0.404** |
| knowing the answer | 0.988 |

So one descriptor says little more about its fate. We took the logistic fit, because the next step needs a chance and
not a rank, and three terms of it do as well as eight. Nor does a query's size or total promise say whether it will be
hard: each tenth of the queries by either has 2 to 8 of the 48 failures, and budgets that followed them did worse.

**The limit.** This is a property of SIFT on photographs. The synthetic generator lets descriptors survive at random, so
there the choice is no better than chance: its hard edits score 0.93 with 80 lookups, as the first row predicts, and
0.998 with all. The blank-patch term may also owe something to the black corners that the copy set's turned edits have.

## More lookups or deeper ones

| cells of 256 scanned by a lookup | 32 | 48 | 64 | 80 | 128 | all |
| --- | --- | --- | --- | --- | --- | --- |
| 1 | 0.852 | 0.907 | 0.929 | 0.940 | 0.951 | 0.960 |
| 2 | 0.907 | 0.943 | 0.959 | 0.966 | 0.969 | 0.978 |
| 4 | 0.937 | 0.954 | 0.967 | 0.971 | 0.977 | 0.983 |
| 8 | 0.955 | 0.968 | 0.979 | 0.981 | 0.983 | 0.986 |
| 16 | 0.965 | 0.972 | 0.982 | 0.983 | 0.984 | 0.987 |

Once the order is good, the descriptors after the first 64 add little, and depth buys more than breadth for the same
scanning. Depth also costs no messages. [search-cost.md](search-cost.md) settles the default on the real store.

On the real store the likeliest quarter of the descriptors scans at effort 12, the next at 8 and the rest at 6. For the
same modelled time as effort 8 throughout, recall on set 1 was 0.963, 0.968 and 0.976 with 40, 48 and 80 descriptors,
against 0.959, 0.964 and 0.974.

## A second word near a border

Recall, and in brackets the mean lookups. The margin is in sixteenths of a code's step.

| words | second word if the margin is below | 48 | 64 | 80 | 128 | all |
| --- | --- | --- | --- | --- | --- | --- |
| 64 | never | 0.954 (47) | 0.967 (62) | 0.971 (77) | 0.977 (119) | 0.983 (233) |
| 64 | 8 | 0.957 (52) | 0.970 (69) | 0.976 (86) | 0.981 (136) | 0.984 (282) |
| 64 | 24 | 0.959 (62) | 0.971 (83) | 0.976 (104) | 0.981 (165) | 0.985 (353) |
| 33,000 | never | 0.904 (47) | 0.926 (62) | 0.934 (77) | 0.948 (119) | 0.957 (233) |
| 33,000 | 4 | 0.925 (60) | 0.943 (80) | 0.953 (99) | 0.961 (154) | 0.968 (311) |
| 33,000 | 8 | 0.930 (70) | 0.947 (93) | 0.957 (115) | 0.965 (180) | 0.972 (365) |
| 33,000 | 24 | 0.940 (89) | 0.952 (118) | 0.961 (146) | 0.968 (226) | 0.975 (450) |

In a deep vocabulary, 115 lookups with second words find as much as 233 without. The first release therefore asked a
second word whenever the margin was below 8. Borders remain the main loss at scale.

## The likeliest words of the whole query

With 246,000 words that rule turns 160 descriptors into 237 lookups, each a datagram pair at full size. Yet only 38% of
the originals that eight words would find lie in the first, 19% in the second and 12% in the third. The second word of a
good descriptor is often worth more than the first word of a poor one, and the rule never compared them.

Now a descriptor's chance at each split is shared among the centres by their borders' distances, and one heap holds the
paths of all descriptors, each starting from its promise. Words are asked in the order in which they come off it.
Set 1, 100,000 images, 246,000 words scanned whole, recall by votes:

| lookups | about 125 | about 160 | about 240 |
| --- | --- | --- | --- |
| a second word below a fixed margin | 0.934 | 0.945 (183 lookups) | 0.954 |
| the own word, and then words beyond one border each | 0.940 | 0.946 | 0.957 |
| best first, by squared distances | 0.937 | 0.951 | 0.962 |
| best first, without making a split's chances add up to one | 0.930 | 0.949 | 0.962 |
| **best first, by distances to the borders** | **0.947** | **0.956** | **0.965** |

- We expected the second row to be enough, and it is much the simplest. It cannot find that a word beyond a near border
  fits better than the own word, whose path may hug three more borders.
- The product code on another vocabulary of that size gave 0.958 for 174 lookups, where the old rule took 237. How a
  budget is divided matters little: 100, 120 or 140 descriptors in 162 lookups gave 0.954 to 0.955.
- Through 8 peers with about 6,000 images of set 2 and 246,000 words, the old rule gave 0.964 for 250 lookups and the
  new one 0.972 for 179.
- The likeliest word is not always the own word, where an unedited descriptor lies. So the first 16 descriptors ask that
  too.
- Short paths look better than long ones, so the walk opened nearly every descriptor. Marking a path down for the splits
  to come took it from 990 to 690 us. Twice that mark lost half a point of recall.
- The budget used to call `Vocabulary::word_count`, which walks all retirements after any news. At full size there is
  news between most of a peer's searches, so it now reads a running count.

Deeper scans would buy more: 64 lookups at effort 12 find what 80 do at effort 8, and a datagram pair costs as much as
five scans. We left the effort alone, since a full peer's lists may not be in memory, and then each cell is a read from
the disk.

## Stop words

Leaving out the descriptors that lie in the densest regions, as if the searcher knew them:

| left out | 48 | 64 | 80 |
| --- | --- | --- | --- |
| none | 0.954 | 0.967 | 0.971 |
| the densest 5% | 0.956 | 0.968 | 0.973 |
| the densest 20% | 0.946 | 0.962 | 0.968 |

There is nothing to gain on photographs: a vote already measures a hit against its own neighbourhood. So no statistics
are kept or gossiped. The only stop words are striped ones, which the vocabulary names for free and which cost a lookup
for each stripe.

## Indexing fewer descriptors

Each image keeps its best by promise. Messages for a search are unchanged; a publish and the disk shrink in proportion.

| postings an image | 48 | 64 | 80 | all |
| --- | --- | --- | --- | --- |
| 300 | 0.954 | 0.967 | 0.971 | 0.983 |
| 200 | 0.956 | 0.965 | 0.968 | 0.971 |
| 100 | 0.933 | 0.935 | 0.933 | 0.931 |

A third of the postings could go for 0.003 of default recall. We keep them: `exhaustive` would fall short of 0.98, a
small crop needs the descriptors that it happens to contain, and what is not stored cannot be asked for later. It is the
first thing to try if publishing must become cheaper.

## Asking in rounds, and stopping when certain

| after this many lookups | 16 | 32 | 80 |
| --- | --- | --- | --- |
| hard edits whose original is already certain | 0.56 | 0.80 | 0.92 |

Stopping after 32 would spare half the lookups of most searches that match. We do not. Most real searches match nothing
and would pay an extra round trip, which is what p99 is made of. Finding one copy says nothing about whether a harder
one exists. And `pruned` would come to depend on the answers, and so on failures. We weighed it again for the comparison
with Faiss, whose every query has exactly one original. It would win that comparison, and serve users worse.

Large networks later needed more than one round could afford, and got a [second look](second-look.md) after the full first one.

## Pictures

A query with keypoints may show the original in a small part. The hardest edit in `bench/pictures` is two paintings on
a wall, with both to be found first. On its tuning set of 200, through 8 peers:

| descriptors asked | 128 | 160 | 200 | all |
| --- | --- | --- | --- | --- |
| both found first | 0.935 | 0.960 | 0.965 | 0.970 |

So such queries ask 192. We also spread the choice over the picture, by a penalty for each better descriptor in the same
sixteenth. Penalties of 0, 20 and 60 gave 0.935, 0.930 and 0.925: the extractor has spread its features already, and the
code is gone.
