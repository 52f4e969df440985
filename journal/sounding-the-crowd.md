# A crowd is told by its copies, and not by distances

[Reading the crowd](reading-the-crowd.md) had three faults, which all came from judging lookups by how near their hits are.

1. **Complete answers lacked the best copy** among thousands of copies.
2. **Ordinary searches became dear** where bare images share a texture or a logo.
3. **A takedown slowed everybody's searches.**

## Thousands of copies

Eight peers held one picture's copies, of which one had all 300 descriptors and the others 70%. Each row has 20 searches, on one seed before and another after.

| copies | before: complete with the best, partial, **complete without it** | after |
| --- | --- | --- |
| 1,000 | 20, 0, 0 | 20, 0, 0 |
| 2,000 | 0, 20, 0 | 0, 20, 0 |
| 8,000 | 1, 8, **11** | 0, 20, 0 |
| 16,000 | 1, 0, **19** | 0, 20, 0 |

It was worse than reported. Among 3,000 copies with twice the noise, 8 of 12 complete answers were **empty** once the peers had restarted. 3,000 copies of a part of 40 descriptors hid its best copy in 12 of 12.

**Cause.** A hit was near if it had half the distance of the lookup's background. But thousands of copies fill whole twigs of a list's tree, and then they are the background.
Among 8,000 the fourth hit was at 90 and the background at 152; with more noise at 185 and 265. No image recurred either, since 350 hits were drawn from thousands.

| option | verdict |
| --- | --- |
| a holder counts the postings that are about as near as its last hit | not built. Among 400 million images strangers are as dense, and the count follows the noise's dimension, not whether the postings are of copies |
| a floor under the limit of near | not built. In a dense collection every lookup would be near, and every picture with four copies `partial` |
| each lookup also returns the near posting with the least image key, so that one copy recurs | not built. It reads further rows in every lookup, and fades once a crowd outgrows the scanned cells |
| **count known copies that do not recur** | built. It needs no change in the lookup |

**The rule** is that of capture and recapture. A copy is in many lookups, unless its like push it out. So four copies that are each in fewer than three lookups, and stand out in none, are **strays**, and prove a crowd.
Its lookups are widened until three quarters of the strays turn up a second time. By then about 40% of the last hits are images that recur, and the old test takes over. If 1,530 hits do not get there, the answer is `partial`.
Nothing in that depends on the crowd's size: `ASwarm` has ten million.

**Sounding.** The rule needs copies to start from, and a faint crowd gives no votes. So if four lookups end nearer than 300 and yet not near by their background, one of a search's two probes goes to a hit of the fourth nearest.
In small collections ordinary searches had 0 to 2 such lookups. **At the density of 400 million every search has them**: `density_bench` gives 2.9 records for a hard query in place of 1.9, with the same recall. That probe is one datagram each way if its sample dismisses it, which that model does not show.
The first version sounded anew after a miss, and read 3.9. Once a probe proves a copy, the next go to its neighbours, and to lookups that end about as near.

**A wrong first try** also widened for as long as the last hit was about as near as the strays. Among dense strangers that has no end, and 600 copies stayed `partial`. A model of the hits showed it.

**The first version also had a gap** between its two tests. A dozen strays can be met by luck while under a quarter of the last hits recur. Of 240 modelled crowds of 4,000 to 16,000, 7 failed their test so. One of a lookup's last eight hits now suffices, and none fails.

**What remains.** A crowd whose nearest hits are no nearer than the strangers' in other lookups is not sounded. And of 12 searches among 3,000 copies of a part so faint that most were only `similar`, 2 were complete without the best.

**A bug on the way.** A wider lookup replaces its first four hits, and ties then go by key. So the copies that had shown a small crowd vanished from the hits that were examined. That is likely why two cases of [the small part](bugs/copies-of-a-small-part-hid-the-best.md) failed now and then. The first hits are now kept.

## Shared parts

The report gave no recipe for its collection: 27 records against 4.6 in 0.5.0. Neither `mosaic load` nor repeated textures show it. Distinct descriptors that many bare images share do, since those images are copies by the verdict.
The search then followed them and read them all, with hundreds of strangers that recur by chance in wide lookups.

Twelve peers on three cores held 1,000 images, and answered 300 searches one at a time. Each cell has the records that a search read and its p99 in ms, of one run.

| images that share | 0.5.0 | ad6085a2 | after |
| --- | --- | --- | --- |
| 30% have one of two parts of 50 descriptors | 12.1, 33 | 55, 99 | 6.9, 25 |
| 30% have 50 of a texture's 150 | 11.6, 31 | 32, 56 | 7.6, 29 |
| 15% have 120 of 200, with more noise | 7.8, 27 | 35, 70 | 6.6, 26 |
| 30% have 20, with more noise | 8.5, 30 | 20, 78 | 7.0, 33 |
| 30% repeat 4 descriptors | 2.5, 14 | 2.8, 13 | 2.5, 15 |

Then `mosaic load --sharing 0.15` sent 80 searches a second, to each version in turn, on three new seeds. The computer's other cores were busy.

| | 0.5.0 | ad6085a2 | after |
| --- | --- | --- | --- |
| records a search | 6.9, 6.3, 6.0 | 14.1, 15.0, 12.6 | 5.1, 5.4, 5.1 |
| p99, ms | 20, 17, 17 | 58, 55, 61 | **29, 27, 20** |
| p50, ms | 2.8, 3.4, 3.3 | 5.8, 5.7, 6.0 | 5.7, 5.2, 4.5 |
| datagrams a search | 89, 80, 75 | 234, 243, 211 | 97, 105, 100 |

So fewer records are read than in 0.5.0, but its p99 is **missed**. Such a search still takes a round or two to widen, which 0.5.0 left out. The median shows that every search has also become slower since then, probably by the confirmation of records.

**Recall** was measured on one network's data, before and after. Of 2,000 hard synthetic copies 97.75% and 97.65% came first, and with `--sharing 0.15` 97.45% both times. False alarms were the same.
694 searches by photographs among 1,151, with every edit and overlay of `bench/pictures`, had the same counts in every row.

**What we do.** Where bare images share less than half of the lookups, hits rank them. Votes have favoured the nearest already, so a promise only asks who has more of the part, or less else.
A hit lacks its image's size, but has an ordinal, and the greatest of many ordinals tells the size. Only images that promise a quarter more than the last result are read. The votes' ten spare candidates go unread once a crowd shows.

| step | records a search, with 30% of the images carrying 50 descriptors | the same with 20 noisy ones |
| --- | --- | --- |
| ad6085a2 | 55 | 20 |
| ranking by hits | 16.5 | 21 |
| and the verdicts say which descriptors are shared; no spare candidates | 6.9 | 7.0 |

**A wrong first try** took every lookup with two known copies for the crowd's. The original is in most lookups, and a seventh of the collection shared the part, so chance alone filled half of them. Bare verdicts list their matches, and now decide that.

**Not ranked:** a picture's own crowd, and any with keypoints. Their scores differ by less than hits can tell, and a complete answer should begin with the best. They still cost a record for each copy.

**Logos.** The same ranking finds a copy of a logo behind pictures that are only `similar`, by the size of its keypoints. It takes one or two widenings, to 255 hits, and only if the search has no copy.
We chose not to make longer crowds `partial`: in a large network that would be every unpublished picture with a watermark or a caption, for good, and for the sake of a picture of the watermark.

## Takedowns

A removal is acknowledged before its postings go. Each removed probe earned two more, which feeds itself once half of the candidates are removed. Four removed strangers also passed for a crowd.
24 peers on two cores had 2,000 images, and lost 3,100 more while 20 searches a second ran. A calm search read 3.5 records, with a p99 of 30 ms. Each row adds to the last, and has one or two runs.

| | records a search, in the first and second 10 s | p99, ms |
| --- | --- | --- |
| ad6085a2 | 34, 47 | 1,547 |
| a removed image's holder tests the probe's sample too; live strangers take earned reads away | 7 to 17, 6 | 471, 522 |
| samples stay on until eight removed images have passed them | 5 to 8, 4 to 7 | 357, 552 |
| removed images speak only for the lookups that they are in | **3.4 to 3.8, 3.4 to 3.7** | 327, 345 |

The rest of the wait is the removals' own work, which filled both cores. With the new door one run gave 3.3 records and a p99 of 127 ms, against 29 when calm. The holder can test the sample because a body is deleted after its postings. It sends no part of a removed image.
We did not tell the words' holders of removals ahead of the clean-up: that costs nearly the datagrams of the clean-up itself.
