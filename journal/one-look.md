# One look, at fewer and longer words

**Problem.** Among 2,400 peers on 40 machines a datagram costs about 0.2 ms of a machine, and a lookup's scan 0.01. The
[second look](second-look.md), which 37% of searches took, asked about 350 words, and so set a p99 of 86 to 93 ms. It also let one
copy hide another, since finding a copy spared it. We wanted its recall from a single look with far fewer datagrams.

## Method

`bench/vocabulary/recall.cpp` holds a whole network's vocabulary and lists in one process, and uses the product's word policy,
pruning, votes and verdicts. It has as many words as the peers would have, but far fewer images, and it scans lists whole. So it
leaves out what cells lose and what 400 million strangers would hide. The figures for 0.4.0 come from the same program, with the old
pruning and both looks.

- **Photographs:** 6,456 among 50,000 images, each with one heavy edit (`experiments/every_photo_edited.py`).
- **Synthetic:** 100,000 images, or 24,000 with 2,400 peers.
- **Seeded** words are trained first. **Grown** ones split as the images come, under drift, and then hot synthetic words split too.
- We tuned on one half of the queries. Figures are of the other, unless marked as tuning. Each is one run of 3,200 to 6,000 queries, with
  a standard error of 0.003. No original trains a word.

## Results

Hard recall@1, and in brackets the teams asked. For 0.4.0 those are of a search that takes both looks.

| peers | images | 0.4.0 | now |
| --- | --- | --- | --- |
| 60,000, seeded | photographs | 0.963 (312) | 0.968 (186) |
| | synthetic | 0.952 (353) | 0.955 (187) |
| | 1,613 photographs, with four other kinds of edit | 0.972 (323) | 0.972 (186) |
| 60,000, grown | photographs | 0.962 (312) | 0.966 (185) |
| | synthetic | 0.950 (353) | 0.953 (198) |
| 2,400 | 12,000, half of them photographs | 0.980 (220) | 0.981 (134) |
| | synthetic | 0.977 (253) | 0.976 (135) |
| 960 | 4,000 synthetic | 0.986 (176) | 0.991 (122) |
| 240 | the same | 0.974 (53) | 0.986 (53) |
| 120 | the same | 0.974 (30) | 0.973 (28) |

The other edits are a small crop, a thumbnail, a noisy stretch and a page of text. We looked at them while tuning, but changed nothing for
them. The budgets at full size and at 120 peers were settled after seeing this half, so those rows flatter it a little.
We had aimed at 0.97 for photographs, and miss it by less than the error.

No synthetic query got a false `copy`. Among the photographs, 0.7% of queries got a `copy` that was not their original, against 0.9%. The set
has mirrored images of each photograph, so those need not be wrong.

## What each change gains

Hard recall@1 with 60,000 peers, seeded, from 128 words in one look:

| | photographs | synthetic |
| --- | --- | --- |
| 0.4.0: its first look of 107 words, and both looks | 0.936, 0.963 | 0.851, 0.952 |
| ranking words, in the same 190,000 | 0.934 | 0.902 |
| and words of a team's length, split 8 ways (tuning) | 0.949 | 0.924 |
| and each posting in its heaviest word (tuning) | 0.964 | 0.949 |
| and splits fitted to the length, 25,000 words (tuning) | 0.967 | 0.954 |

The last two rows move every posting. The product leaves anchors in their own words, which costs 0.003 to 0.005.

**Ranking alone gains nothing on photographs.** Its weights suit postings that lie in their heaviest words. With postings in their own
words, weighing the path more and the centre's distance less found 0.004 more. We kept one set of weights, for new data.

| words asked (tuning) | 128 | 160 | 192 | about 900 |
| --- | --- | --- | --- | --- |
| photographs | 0.963 | 0.967 | 0.971 | 0.982 |
| synthetic | 0.953 | 0.959 | 0.964 | 0.982 |

We set out to ask 128 teams at every size. That equals 0.4.0 among 2,400 peers. Among 60,000 it was over a point short once words had
grown in place, and 160 still up to one. Recall wins, so a full-size search asks about 190. That halves the slowest searches' datagrams,
but saves only a tenth of the mean's.

## Words, and not teams

A search that knew each word's team could fill its datagrams better. But routes change with load and failures, and what is pruned must
not. With 2,400 peers (tuning):

| ranked by | teams asked | lookups | synthetic recall |
| --- | --- | --- | --- |
| word, 128 of them | 115 | 256 | 0.978 |
| word, 160 | 140 | 300 | 0.984 |
| true team | 128 | 256 | 0.984 |
| 1,024 equal slices of the ring | 141 | 350 | 0.987 |

So knowing the teams would save a tenth of the datagrams there, and nothing at full size, where two of a search's words seldom share a
team. We rank words, and the choice follows from the query and the vocabulary alone.

A word's lookups are packed eight to a datagram. We first capped them at eight. The promise check then caught clustered queries that
asked 20 descriptors of 100, with most of their budget unspent. Each further eight now compete as another datagram. That was only half
of it: where most descriptors resemble each other, the further words of the best 16 took every lookup. So the likeliest 60 now get one each,
which costs about 0.001 of recall.

## Fewer words, or siblings at one team

`experiments/sibling_keys.diff` keeps the short words, deals them to teams in the tree's order, and ranks true teams. That is the best
that such keys could do. Both designs grown, with 128 teams and every posting in its heaviest word:

| | short words, siblings together | long words, split 3 ways |
| --- | --- | --- |
| words | 155,000 | 26,000, and 38,000 after hot splits |
| photographs, synthetic | 0.956, 0.931 | 0.958, 0.934 |
| lookups for those | 255 | 133 to 147 |
| planning, on a busy machine | 1.9 to 2.5 ms | 1.4 to 2.0 ms |
| lookups over a team's share, before and after hot words split | busiest team: 14.1, 13.9 | hottest word: 13.6, 1.2 |

Recall is a tie. But a hot word's successors stay at its team, so splitting relieves nobody, and only moving ranges would. Such keys also
need a new format for plans, and a search that reads routes. We chose fewer words. Old plans and postings stay valid as they are.

### How a long word splits

A limit of one team's share left 39,000 words among 60,000 peers, but 3,100 among 2,400, which is twice as many for each team. Eight ways is lumpy: siblings reach
the limit together, and leave words an eighth full. With 2,400 peers and 128 words (tuning):

| | seeded, 8 ways | seeded, fitted | grown, 8 ways | 4 | 3 | 2 |
| --- | --- | --- | --- | --- | --- | --- |
| words | 3,095 | 1,008 | 2,626 | 1,099 | 1,037 | 870 |
| synthetic recall | 0.965 | 0.978 | 0.959 | 0.971 | 0.972 | 0.973 |

Fewer ways make a deeper tree. At full size four found 0.001 to 0.004 more than three, and plan faster, so a full word splits four ways.
Below 96 peers nothing changed, since a search asks every peer anyway.

### What long words cost

**Balance.** With under two words for each team, chance put 107 of 600 teams above the load at which ranges move, and left 93 empty.
Successors' keys follow from the order of their centres, so a seed now tries 2,000 orders at each split, and takes the one that crowds the
ring least. That leaves 11 and 6. A network that grows without a seed still pays in moves.

`bench/balance.py`, 200 real peers on a busy machine, for 240 s, with other clusters hot after 120. One run each:

| | a seed by chance, limit 1 | a spread seed, limit 1.25 |
| --- | --- | --- |
| epochs in the preload, and under load | 301, 82 | 53, 47 |
| splits under load | 10 | 9 |
| busiest over mean in spells of 30 s: CPU | 1.55 to 1.89 | 1.54 to 1.94 |
| lookups | 1.70 to 1.93 | 1.66 to 2.01 |
| postings | 1.58 to 1.80 | 1.45 to 1.60 |
| over the whole run: CPU, lookups | 1.46, 1.53 | 1.50, 1.56 |

- Peers estimate the limit from a poll of 24, again and again, so a word just under it is split sooner or later. We had suspected
  drift, but 30,000 further images take only 1 to 3 seeded words over a team's share. The limit is now 1.25 shares, and seeds stop at one.
- We raised the limit on lookups to match, so that cooled words could merge again. Hot words then merged within a minute of splitting: 36
  merges in that run. It is a third again.
- A preload of 480 peers on four shared cores collapsed, with the uneven seed. We took that for starvation, and did not repeat it.

**Scans.** `store_bench`, 8 million postings, effort 8, one lookup a call. One run cached, and two just after dropping the pages:

| lists | 8 | 2 | 1 |
| --- | --- | --- | --- |
| signatures | 1,175 | 1,533 | 2,780 |
| cached: µs of CPU | 7.0 | 8.2 | 11.7 |
| not cached: µs of CPU | 183, 195 | 238, 226 | 376, 333 |
| the same, with waits for the disk | 564, 523 | 902, 528 | 757, 639 |
| recall by votes | 0.949 | 0.966 | 0.957 |

A typical word is like the middle column. It costs a sixth more than before, and up to a quarter when cold.

## Planning

A first version weighed 24 words for every descriptor, from a heap, in 6.7 ms. Now a path is followed only while its chance times its
descriptor's promise stays above a bound, which needs no heap and limits the work on each level. All paths advance a level at a time, so
their centres can be fetched ahead, and exponentials are read off a float's bits. In one process at full size that took 0.83 ms, where the old
first look took 0.40 and both 1.11. So a search begins about 0.4 ms later than it did.

| tried (tuning) | photographs | synthetic | why not |
| --- | --- | --- | --- |
| three times the paths | 0 | +0.008 | doubles the planning |
| a promise 1.3 times as sharp | +0.002 | −0.003 | no gain on other edits |
| no penalty for kindred descriptors | −0.001 | −0.019 | |
| reading weaker candidates | +0.002 | +0.003 | more chance results, and more reads for searches that match nothing |
| 4 certain descriptors, not 16 | −0.001 | +0.002 | within noise |
| at most 2 lookups in a word | | −0.002 | the hottest word falls from 5.9 shares to 3.9, but as many split |

## Small networks

Up to 40 words a search makes 88 lookups, about as before. With 16 peers' words and 2,000 synthetic images, recall went from 0.961 to
0.965 (tuning), and planning from 164 to 189 µs.

Eight real peers with 7,000 images of a copy set, by `bench/search_cpu.py`, three runs in turn on a busy machine. The new program had
all other changes since 0.4.0 too, but was not profile-guided, and did not yet keep a lookup for the likeliest 60:

| | hard recall | CPU a search, ms |
| --- | --- | --- |
| 0.4.0 | 0.981, 0.981, 0.981 | 1.59, 1.49, 1.44 |
| now | 0.982, 0.981, 0.983 | 1.81, 1.43, 1.69 |
| 0.4.0, `max_words=36` | 0.968, 0.968, 0.968 | 1.14, 1.27, 1.06 |
| now, the same | 0.973, 0.974, 0.971 | 1.28, 1.40, 1.08 |

So one look does nothing for a small network's CPU, which may even have risen by a tenth.

## What an upgrade keeps

A large network of 0.4.0 keeps its short words and its postings' places. That is the second row of the table of gains, with more words
asked. We expect its old images to be found two or three points less often than before. Only siblings merge, and postings are not filed again.
