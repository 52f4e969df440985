# Asking fewer teams

**Problem.** A search at full size asked 188 teams, or 202 once hot words had split. Lookups took 30 datagrams of a peer's second, and the machines' budget allows 18, which is 110 teams.
Hard recall may not fall by over half a point, at the density of 400 million too, and one copy must hide no other.

**We ship one stage of 128 words, so 110 is missed.** With 110, synthetic recall falls by 1.4 points. Two stages reach that mean, but then a light copy hides a heavy one up to 8 points more often.

## Method

[`density_bench`](density.md) has 60,000 peers' words. It measures searches among 50,000 to 120,000 images (*few*), and extrapolates them to 400 million (*full*). The queries are bare descriptors of heavy edits:

- 5,000 **synthetic** ones;
- 2,160 of 6,500 photographs from ImageNet and BSDS500, by **our extractor**;
- 2,156 of the same photographs by **OpenCV**'s SIFT, among their mirrored and turned descriptors. This set borrows the second's measured lookups, and so is the roughest.

We tuned on other queries, of the same kinds. Every design gets the same queries and the same luck, so a difference has a standard error of about 0.25 points.
**Beside a copy** is the share of searches that return the original when an image with a third of the query's own descriptors is published too.
The [patch with the knobs](experiments/plan_knobs.diff) also writes out each possible lookup and its fate, to which we fitted weights.

## Result

Each cell has synthetic images, our extractor and OpenCV.

| | words | recall@1, few | recall@1, full | called a `copy`, full | beside a copy, full |
| --- | --- | --- | --- | --- | --- |
| before | 188 | .959, .993, .972 | .918, .983, .934 | .869, .961, .859 | .891, .976, .916 |
| **one stage** | **128** | **.955, .992, .968** | **.916, .982, .940** | .863, .959, .856 | .882, .975, .914 |
| | 124 | .954, .991, .967 | .913, .982, .938 | .861, .958, .855 | .881, .974, .913 |
| | 110 | .949, .990, .966 | .904, .979, .935 | .849, .953, .850 | .870, .967, .907 |
| the first of two stages | 72 | .923, .984, .956 | .857, .967, .906 | .799, .941, .828 | .810, .953, .877 |

We had settled on 124. It lost exactly half a point of synthetic recall here, so we took 128, and that row is no longer untouched by tuning. On the tuning half OpenCV lost 0.2 at full density and 0.65 among few.
Two figures that had no limit fell further than recall: 0.6 points fewer synthetic originals are called a `copy`, and 0.9 fewer are found beside one. Among few images they fell by 1.2 and 1.1. A search that has a plain copy has never read weak candidates, so it gains nothing from the fourth change below.

A query with keypoints asks 240 words, not 300, and its recall at full density stayed at 0.988.

Smaller networks, by [`recall_bench`](packing.md) among 2,000 to 60,000 images, with hot synthetic words split. Hard recall@1, and in brackets the teams asked:

| peers | synthetic: before | now | OpenCV: before | now |
| --- | --- | --- | --- | --- |
| 16 | .968 (4) | .970 (4) | .984 (4) | .983 (4) |
| 2,400 | .980 (110) | .979 (108) | .984 (112) | .984 (110) |
| 6,000 | .980 (146) | .974 (120) | .981 (135) | .980 (120) |
| 60,000 | .968 (201) | .963 (128) | .976 (185) | .970 (127) |

**So a large network that is nearly empty loses up to 0.6 points,** since depth cannot help it. Sixteen peers make the same 88 lookups, and plan in 131 to 155 µs, against 124 to 149.
The 2,552 searches of a small set from `bench/pictures`, on four real peers, found the same share of each kind of edit as before.

### Real peers

720 peers had the 26,000 words of 60,000, and 2,000 images, on three cores of a crowded machine. Each design was a further peer that only asked, 20 times a second for 20 s, [in turn](experiments/askers_in_turn.py).
They make only 180 teams, so many words share a datagram, and the gain is a third of that at full size. No answer was wrong or partial.

| a search | before | one stage | two stages |
| --- | --- | --- | --- |
| read messages | 120, 121, 121 | 96, 96, 97 | 83, 89, 86 |
| datagrams that the asker sends | 138, 139, 139 | 114, 114, 115 | 101, 107, 104 |
| and receives | 160, 160, 161 | 145, 147, 146 | 132, 144, 137 |
| records asked for | 2.7, 2.6, 2.7 | 3.2, 3.3, 3.3 | 3.2, 3.6, 3.4 |
| the asker's CPU, ms | 7.3, 7.6, 7.4 | 6.5, 6.8, 6.6 | 6.5, 6.6, 6.4 |
| p50, ms | 19, 19, 20 | 16, 18, 16 | 15, 19, 16 |
| p99, ms | 55, 45, 47 | 35, 63, 44 | 40, 65, 40 |

With 400 searches a run, the p99 tells the designs no further apart than the runs. Reading weak candidates gives back about 10 datagrams a search, of the 120 to 146 that full size saves.

## What each change gains

On the tuning half, with 110 words at full density. Recall moves by chance, so the better guide is a query's mean of **true hits**. The changes are added in turn.

| | true hits | recall@1 | cost |
| --- | --- | --- | --- |
| before, with 188 words | 5.06, 11.2, 8.25 | .925, .984, .937 | |
| the same plan, cut to 110 | 3.52, 7.80 | .878, .970 | |
| 1. every lookup at effort 12, not 12, 8 and 6 | 3.79, 8.22 | .895, .972 | as many signatures as before |
| at effort 24 | 3.92, 8.39 | .897, .974 | 1.6 times as many. We ship 16, which lies between |
| 2. four certain descriptors, not 16 | 4.02, 8.53 | .902, .976 | we ship 6 |
| 3. 8 anchors, not 24; more lookups in the words chosen; new weights | 4.43, 8.86, 6.92 | .918, .980, .928 | we ship 12 anchors |
| 4. four weak candidates, at the votes of chance | the same | .924, .982, .932 | 0.3 to 0.9 records more. We ship it only for searches without a sure candidate |

The last row also scaled votes by their lookup's worth, which gave 0.1 and was left out.

**Depth.** With over 8,192 words nearly every lookup has its own datagram, which costs 50 µs on loopback and 400 between our test machines. At full density a search now compares 5.1 to 5.5 million signatures, where it compared
3.1 to 3.5, and so each lookup twice as many. It reads over a quarter fewer rows. Below 3 million images depth costs and gains little.

**Anchors.** A certain lookup goes to a descriptor's own word, and an [anchor](filing.md) lies there, though another word is likelier for both. That wasted the best descriptors. The 12 new anchors are the first of the old 24, by the same order, so stored images need nothing.
Without any anchors there would be 4% more hits, but the search for twins needs its own.

**Weights.** Only 29 to 34% of surviving descriptors lie in their heaviest word, and the weights of words predict that well. What was left to gain is in the choice of descriptors:

- A descriptor near its word's centre is in a dense place, where its original seldom stands out. At half the usual distance it has half the hits, in photographs and synthetic images alike.
- A descriptor with over three kindred counts for less, even if it is the best of them. That helps only synthetic images, whose hot clusters took 30% of the lookups for 3% of the hits. In photographs it costs a little.
- The promise counts in full and not by its root, and a blank patch for more. That helps only photographs.

We did not foresee that a much-copied part draws centres to itself. A test with 1,200 copies of a logo then found nothing, since the search shunned the logo. So nearness takes at most 60% of a lookup's worth, and only counts from 2,048 words on.

## The designs that lost

**Two stages** ([patch](experiments/two_stages.diff)) ask 72 words, and the rest of 188 unless they find a copy. A search with no strong candidate sends the rest at once, without waiting for a record. Recall@1 is then that of the whole plan.
But a search that finds one copy has only the table's last row for any other. An earlier [trial](experiments/fewer_teams.diff), with the old weights and few images, showed the same:

| first stage | 32 | 48 | 64 | 80 | 110 | 150 | all 187 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| mean teams under the mix of `mosaic load` | 83 | 90 | 99 | 110 | 131 | 160 | 187 |
| it finds a heavy edit's `copy`: synthetic, OpenCV | .69, .81 | .80, .84 | .85, .86 | .88, .86 | .90, .87 | .92, .88 | |

**Links between copies** were to make the early end safe. We worked out what they could give, and did not build them. A publish would learn its copies from the holders of its postings, and mark their records.

- A link only says what resembles the image that was found. An artist who searches by an unpublished original finds one heavy edit, and another heavy edit shares almost nothing with that. So a search that finds a heavy edit cannot stop, and that is a quarter of the mix.
  Another quarter finds nothing. For a search by a stored image, the publish has no more evidence than the search, and would have to read its weak candidates.
- That leaves the 35% of light edits. With 128 words for the rest and 64 for those, the mean is 106. The second picture of a collage is still hidden.
- Every other search takes a further round of lookups. So does every light edit of a picture that has copies, which are the ones that people seek.
- Each publish scans 300 lists. At the full load that nearly doubles the network's scans.

**A second stage from what the first copy explains** asks the descriptors that have proved sturdy, by the copy's codes. It has the same limit, since it helps only light edits, and it gives them four rounds. Not built.

## What else failed

| tried | result |
| --- | --- |
| weights fitted to our extractor and synthetic images alone | 0.8 to 1 point worse than the old ones for OpenCV, which is why that set joined the tuning |
| a network of 16 hidden units on 14 features | about 6% more synthetic hits than a linear fit, and 3 to 6% for photographs. It seems to tell the sets apart, and was worse on four other kinds of edit |
| nearness to the centre relative to the query's mean | no gain for synthetic images, and 0.1 to 0.3 lost for photographs |
| paths followed twice as far | 1% more hits, for more planning. For filing, none |
| other powers of a path's chance and distance | within 1% of the hits |
| six weak candidates, from 0.1 votes | 0.3 points more, for 1.5 records |
| filling each datagram with all that its team has | 0.1 at most. Among 15,000 teams hardly any has a second word of the query |

**What stands in the way** is that a team has a 15,000th of the postings, so a datagram can try about one descriptor, and finds a survivor a third of the time. Storing postings twice would raise that, for twice the disk.
Passing a question on from one holder to a second would take three datagrams for two teams, and not four, but then either can make both late. We tried neither.
