# Packing lookups by team

**Problem.** On [forty machines](forty-machines.md) the search p99 is that of the slowest machines' askers, and an asker's time follows its
datagrams. We wanted fewer of them for the same recall, and less CPU between the request and the answer.

## Where an asker's time goes

480 real peers on four cores of a crowded machine, with the 951 words of 2,400 peers. Twenty of them were asked twice a second each, so
every search began with cold caches. By `perf`, before this work, of 6 ms a search:

| part | share | µs | floor |
| --- | --- | --- | --- |
| the kernel: sends, the wake-ups that they cause, and receives | 54% | 3,200 | follows the messages |
| routes, holders, calls, timers, encryption, the allocator and the rest | about 28% | 1,700 | mostly follows the messages |
| weighing the words of 300 descriptors | 5.5% | 330 | about 50 for its distances alone |
| ranking lookups, and counting votes: mostly four sorts | 5% | 300 | |
| comparing the query with itself and with 1.2 records | 2.2% | 130 | 45, for 150,000 pairs at a cycle each |
| taking in answers: one cache miss for each | 1.5% | 90 | |
| the query's id, which is BLAKE2b of 38 KB | 1.4% | 85 | 35 at a gigabyte a second |
| HTTP, parsing, encoding and JSON | under 2% | | |

So a search's own arithmetic is under a fifth of its asker's time, and a tenth fewer messages are worth as much as halving it.

**Records are not the cost.** A search reads 1.2 candidates' records, or 2.0 if a synthetic query matches nothing, besides the one at its own
id, which travels with the lookups and has no body. A body of 300 codes is 17 datagrams in one burst, and nothing acknowledges them. That is 21 of
about 300 datagrams, and one round trip, which overlaps the lookups when the copy is obvious. The verdict needs every code, and having the holder
compare would send as many the other way. We estimate that entropy coding would save 4 datagrams, and did not build it.

## Options

The method is that of [one look](one-look.md), with 2,400 peers and 12,000 synthetic images, on the half of the queries kept for tuning. Recall
moves by 0.001 or 0.002 between settings by chance, so we tuned on the **evidence**: the mean of 1 − exp(−votes for the original).

| | teams asked | lookups | recall@1 | evidence |
| --- | --- | --- | --- | --- |
| before: 144 words | 135 | 256 | 0.980 | 0.908 |
| 100 words, with twice the paths, and no lookup kept for each of the likeliest 60 | 96 | 234 | 0.971 | 0.874 |
| the same, with 100 further lookups of its descriptors at its teams | 96 | 334 | 0.974 | 0.885 |
| the same, of any descriptors | 96 | 334 | 0.976 | 0.896 |
| ranking true teams from the start | 104 | 345 | 0.979 | 0.907 |
| fixing the best 200 descriptors, and ranking teams for those | 103 | 350 | 0.978 | 0.899 |
| **choosing by word, adding spares, and dropping what they make up for** | 118 | 333 | 0.980 | 0.908 |
| **and new weights**, from 136 words | 117 | 328 | 0.981 | 0.911 |

Ranking true teams is the cheapest, by a further 7% with the same paths. But then the descriptors that are pruned depend on routes, and routes on load and failures,
which the interface forbids. So the words are chosen as before, from the query and the vocabulary, and that fixes both the descriptors and the
total promise. Routes only decide how cheaply that promise is kept. A datagram with a descriptor's last lookup stays, which costs one team.

Packing gains little where two words seldom share a team: about a twentieth with 8,000 peers. Above 8,192 words we do not look for spares, since each
costs a search of the routes. It adds a quarter more lookups at 2,400 peers, and more bytes, so a network whose lists do not stay cached gives back part of the gain.

**Weights.** A word now weighs its path's chance to the power 0.7, not 0.3, and paths are followed twice as far. Following them further alone
made things worse for postings in their own words, since it finds near centres to which no path of the original leads. With the path counting
more, unlikely siblings can be dropped earlier, at odds of 0.08 and not 0.03, and planning is quicker than before. With the words of 60,000
peers the evidence rose from 0.899 to 0.903 for photographs, of which 0.001 came from the further paths. For synthetic images it rose from 0.860 to 0.873, mostly from them.

**The likeliest 60 descriptors** each had a lookup in their heaviest word, wherever that lay. Now any 60 have one, in whichever word is worth most.
With 100 words that alone gave 0.009 of evidence on synthetic images, and took 0.001 from photographs.

## Result

Hard recall@1 on the other half of the queries, and in brackets the teams asked. One run each, with standard errors of 0.002 to 0.005. *Other edits* are
four kinds that nothing was tuned on.

| peers | images | before | now | planning in one process, µs |
| --- | --- | --- | --- | --- |
| 16 | 2,000 synthetic | 0.965 (4) | 0.969 (4) | 184, 144 |
| 240 | 4,000 synthetic | 0.987 (53) | 0.988 (53) | 280, 226 |
| 600 | the same | 0.988 (106) | 0.990 (84) | 428, 378 |
| 2,400 | 24,000 synthetic | 0.978 (135) | 0.977 (114) | 680, 529 |
| | the same, grown | 0.973 (128) | 0.975 (104) | 618, 557 |
| | 12,000, half of them photographs | 0.981 (134) | 0.981 (114) | 442, 357 |
| | the same in their own words, as 0.4.0 stored them | 0.980 (134) | 0.981 (114) | 478, 417 |
| | other edits | 0.968 (132) | 0.967 (110) | 518, 470 |
| 8,000 | 24,000 synthetic | 0.967 (152) | 0.970 (139) | 672, 591 |
| 60,000 | photographs among 50,000 | 0.968 (186) | 0.972 (185) | 916, 727 |
| | the same, grown | 0.970 (185) | 0.970 (184) | 1,021, 1,160 |
| | other edits | 0.962 (185) | 0.962 (185) | 915, 781 |
| | 100,000 synthetic | 0.955 (187) | 0.960 (187) | 1,190, 1,024 |
| | the same, grown, with hot words split | 0.954 (198) | 0.962 (201) | 1,386, 1,452 |

Three rows are lower, by one to four queries. The evidence is equal or higher in every row. Planning includes packing, but not the search of real routes, and
the machine was crowded. It gained from sorts without branches, from walking 32 codes at a time so that their paths stay cached, and from a
distance kernel that has no scalar tail. We did not time those apart.

The 480 real peers, without `perf`, in turn for 10 s each. They make only 120 teams, the new code was not profile-guided, and the machine was swamped:

| a search, the peers' idle cost included | before | now |
| --- | --- | --- |
| datagrams | 244, 245, 243 | 208, 204, 203 |
| kB | 91, 91, 90 | 128, 127, 126 |
| the asker's CPU in ms, without that cost | 4.5, 4.1, 4.1 | 3.4, 3.6, 3.8 |
| all peers' CPU, ms | 22.1, 20.1, 20.4 | 17.9, 18.3, 19.4 |
| p50, ms | 10.3, 7.7, 8.8 | 7.2, 7.8, 8.8 |

The search's own arithmetic hardly shrank there: what the planner gained went to the further lookups and to finding their routes. It remains about four times the
floors above. A holder's profile is flat, and its lookups in the store are about an eighth of it, so we changed nothing there.

**128 teams at full size is still missed.** There a search asks 186, and we spent the gain on reaching 0.97.

## What failed

| tried (tuning) | result |
| --- | --- |
| more lookups in the same 100 words: 330, not 220 | 0.004 of evidence, and no recall |
| the nearest centre among 25 times the paths, whatever the path, for filing and search | no better than paths, at four times the planning |
| a promise fitted to 25 features of each lookup | as good as 15% more words on photographs, and 40% on synthetic images. But the two fits disagree: a query's crowded descriptors are good in photographs, and junk in the generator's hot clusters. Every joint fit lost on photographs |
| votes scaled by the descriptor's rank, the last hit's distance or the background; another power; six hits | within 0.001 of recall |
| reading up to four weak candidates, from half the votes | 0.002 to 0.004 of recall, for a fifth more records. They fall on the searches that already take two round trips |

We had expected large gains from the model, since the earlier weights were set by hand. They were close to the best. Keys that keep near words at one team would let
packing gain more, but would [put a hot word's successors there too](one-look.md#fewer-words-or-siblings-at-one-team), so we left them.

## What a search asks

This was so until [the limit became 128 words](fewer-teams.md).

A search's **breadth** sets how much it asks. It is 80 for bare descriptors and 192 for a query with keypoints, or a quarter of the query's descriptors if that is more.
The number of descriptors looked up is at least three quarters of the breadth, if the query has so many. With a breadth of 80 a search asks:

| words in the vocabulary | about so many peers | lookups | teams asked |
| --- | --- | --- | --- |
| up to 40 | 16 | 88 | all |
| 250 | 600 | about 280 | about 85 |
| 1,000 | 2,400 | about 320 | about 115 |
| 25,000 | 60,000 | about 210 | about 186 |

Asking a [team](one-balancer.md#teams) costs one datagram each way for up to 8 lookups. So a word that several descriptors point to is preferred to one that only
a single descriptor does. The words chosen settle which descriptors are looked up. In a vocabulary of 133 to 8,192 words, the search then fills its
datagrams with less likely words that the same teams hold. For what those add, it drops its least promising datagrams.
