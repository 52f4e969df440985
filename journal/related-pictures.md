# Related pictures

**Problem.** Curators ask "what else is like this?". Among 1,005 real pictures, 0.6.0 had a mean average precision of 0.16 for buildings, and found 31% of details of a 36th, and no motif whose poster was published.
Its own features gave 0.53 when ranked by the votes of 30 exact neighbours, and OpenCV's SIFT with geometry 0.47. Of 2,262 true pairs of buildings, a search returned 414.
Published alone, 697 more scored below 0.2, which is dropped beside any better result, and the verdict rejected 1,165. Feeding it 1,024 features gave 0.19, and `exhaustive` did nothing for details.

The aim: objects 3.7, buildings 0.40 and then 0.50, details 70%, motifs 90%, and at most 2% of unrelated pictures at 0.2, for twice a search's CPU and datagrams.

## Data

| task | queries | from |
| --- | --- | --- |
| objects: UKBench's score, of 4 | 56 | `willard-yuan/image-retrieval` |
| buildings: mean average precision of 100 results | 81, of which 45 show one landmark | Oxford Buildings in `Dante-Su/Image_retrieval_BoW`, with that set's labels in `oddconcepts/oxford-benchmark` |
| details, and motifs blended into another photograph: found first | 100 each | cut from those by a program |
| unrelated | 200 | `BIDS/BSDS500` |

Tuning had every other object and building query, 31 queries of four further landmarks, and details and motifs of another seed. The rest was held out from the fit, but we saw its figures at every step.
The 99,000 distractors come from 6,100 ImageNet and BSDS photographs: each whole, in quarters, stretched and sheared, and all those as negatives. None of these pictures may be shipped.

## The design

A hit already says where it lies. So the ranking needs no image's codes, which are 18 datagrams each, and the search reads only `k` listings more.

1. The ordinary search runs as ever, with a quarter more lookups, or 80% more datagrams where those are the limit. Each lookup asks for 8 hits, or 12 in a large vocabulary. The ordinary part sees the first four.
2. A hit weighs by how much nearer it is than 1.23 times the last one. Copies and removed images are left out first, or nothing would stand out beside them.
3. Two hits of one image bear each other out if they turn and grow alike, and lie about as far apart as that predicts. An image's strength is the sum of each hit's weight times the root of its support.
   No single placement is fitted, so two faces of a building both count.

## Each choice by itself

[`experiments/related_pictures`](experiments/related_pictures) dumps the hits of whole lists and ranks them. These are the held-out buildings, among 1,172 pictures or 102,500. The large vocabulary has the 24,899 words of 60,000 peers.

| | few words | large vocabulary | that, and 102,500 pictures |
| --- | --- | --- | --- |
| **8 hits, and the chosen lookups** | **0.554** | 0.445 | 0.310 |
| 4 hits | 0.454 | 0.385 | 0.267 |
| 12 hits | 0.592 | **0.463** | **0.337** |
| 24 hits | 0.655 | 0.477 | 0.352 |
| an ordinary search's lookups | 0.532 | 0.414 | 0.275 |
| 1.9 times those | 0.620 | 0.449 | 0.314 |
| votes alone, without support | 0.537 | 0.427 | 0.307 |
| a slack of 10% in place of 45% | 0.530 | 0.437 | 0.308 |
| no preference for upright matches | 0.531 | 0.412 | 0.301 |
| a descriptor may count twice | 0.558 | 0.444 | 0.309 |
| the best 10 are read and compared whole | 0.559 | 0.450 | 0.310 |
| the best 100 | 0.599 | 0.534 | 0.327 |

- **Hits matter more than geometry.** We had expected the reverse. But with few words the replies are full: by a count of bytes, 12 hits would take 2.6 times the datagrams among 16 peers.
- **Reading bodies does not pay.** It only reorders what the hits have found, and a hundred bodies cost three times a whole search.
- **Tuning wanted turned matches to weigh a 4.5th,** since nearly all our pictures are upright. We stopped at a third. With every query turned by 90°, all 81 buildings give 0.48 for 0.54, and motifs lose nothing.
- **A second search by the best result** lost narrowly. Among 38,500 pictures and for the same lookups, it gave buildings 0.42 against 0.40, but objects 3.61 against 3.71 and details 54% against 69%.
  It also takes two more rounds. Choosing between the two by the first round's result would have the better of each, and is the thing to try next.
- **Deeper scans** help in long lists. On real peers with 30,000 pictures, an effort of 12 or 32 for every lookup took buildings from 0.349 to 0.366 and 0.388. At full density the scans would then pass twice a search's.
- **A view from afar** was our guess for details. It was not needed: their hits were there, and only the verdict's six inliers were not.

## The score

Chance gives more in a small collection, where every picture has a hit for every descriptor. The best stranger's median strength is 1.1 among 20 pictures, 0.2 among 1,172, and 0.1 among 102,500. Nine motifs in ten have over 4.
Our first scale put a strength of 1 at 0.1, and the page showed strangers at 0.17 and a motif at "0.20". Now 0.1 is a strength of 2.2, and no score passes 0.19.
A floor would spare users the chance results. But one that left a stranger four results in place of 148 cost buildings 0.03, so `k` is filled, and `min_score` is the floor.

The first outlines covered half the picture. Far from a small motif the slack is wide, and chance hits agree with it. They are now trimmed by their distance from the median.

## On real peers

These are all the queries, in one run each. A second run among 1,005 pictures gave objects 3.93, buildings 0.53 and details 81%. [Searching](../docs/searching.md#related-pictures) has the figures. The aim is met among 1,005 pictures with either vocabulary, but for 0.50 with the large one.
**Among 100,000 it is missed** for buildings and details, and just for objects. With both the large vocabulary and 102,500 pictures, the dumps give objects 3.64, buildings 0.31, details 62% and motifs 100%.
A second view's descriptors lie about as far off as the nearest of 30 million strangers do.

Costs are for features over HTTP with `k=10`, in three turns on three busy cores. Unrelated queries are the worst case, since their ordinary search reads next to nothing.

| related over ordinary | buildings | covers | unrelated |
| --- | --- | --- | --- |
| 16 peers: CPU | 1.21, 1.31, 1.34 | 1.48, 1.19, 1.56 | 1.49, 1.51, 1.46 |
| their datagrams | 1.22, 1.28, 1.20 | 1.58, 1.56, 1.58 | 1.60, 1.57, 1.60 |
| their CPU with `k=100`, over an ordinary search for 10 | 1.54, 1.59, 1.53 | 1.94, 1.50, 1.92 | 1.85, 1.78, 1.83 |
| 3 peers and 100,000 pictures: CPU, two turns | 1.05, 1.31 | 1.28, 1.28 | 1.28, 1.50 |
| 4 peers with the large vocabulary: CPU | 1.44, 1.82, 1.73 | **2.47**, 1.50, 1.42 | not run |
| the same again, in turns of ten searches | 1.05, 1.74, 1.15 | 1.79, 1.65, 1.75 | 1.80, 1.01, **2.34** |

The last two rows were taken while other work shared the cores, and the same ordinary search varied twofold. Their median is 1.73, and `k=100` mostly passed 2 there for covers and unrelated pictures.
For 60,000 peers the plans ask 534 teams against 298, and so 1.8 times the datagrams. That is a count, and was not run.

| median wait in ms, ordinary → related; the middle of three turns | 100 pictures | 100,000 |
| --- | --- | --- |
| HTTP, by a file | 34 → 35 | 39 → 40 |
| HTTP, by an id | 10 → 12 | 12 → 14 |
| Python | 38 → 40 | 40 → 42 |
| the command | 57 → 58 | 61 → 61 |
| the page, until its cards show | 26 → 35 | 88 → 127 |
| until the first three have their thumbnails | 45 → 70 | 91 → 426 |

Our distractors have no thumbnails, and the page asks twice for each that is missing. That is the likely cause of the last figure, but we did not show it.

## Figures

A related search makes more lookups, for 8 or 12 hits each, and ranks the images by how well their hits [bear each other out](related-pictures.md). One further round reads their listings.
For 10 results, that takes up to about 1.6 times an ordinary search's CPU and datagrams among 16 peers, and about twice its datagrams among 60,000.

These are single runs on three or four peers, with `k=100`. The [journal](#data) names the pictures, and an ordinary search's figure is in brackets.

| | 1,005 pictures | with the vocabulary of 60,000 peers | 100,000 pictures |
| --- | --- | --- | --- |
| an object from another side: UKBench's score, of 4 | 3.89 (3.14) | 3.86 (3.13) | 3.70 (3.13) |
| a building: mean average precision | 0.54 (0.16) | 0.46 (0.14) | 0.29 (0.13) |
| a detail of a 36th, found first | 82% (31%) | 76% (31%) | 63% (31%) |
| a motif in another picture, found first | 100% (97%) | 99% (98%) | 99% (97%) |
