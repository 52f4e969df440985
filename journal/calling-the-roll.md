# A search calls a crowd's roll, and reads only its best

A search used to [read every copy](reading-the-crowd.md). Among 1,200 copies that was 1,241 records, 34 MB, 2 s of CPU and 700 ms, where an ordinary search took 3 records and 11 ms.
Two such searches a second raised other users' p99 to 1.6 s. Beyond 1,530 copies the answer was `partial`. The aims were 3`k` records, four times an ordinary wait, and a complete answer with the best copy first, up to 20,000 copies.

## Options

| option | verdict |
| --- | --- |
| link copies when they are published, and read the group | not built. A group says who the copies are, and not which is best for this query. That still takes a look at each |
| send the query to the records' holders, and compare there | not built. It saves the bytes, but a comparison takes 0.45 ms: 9 s for 20,000 |
| more hits for each lookup | that was the old design, at 26 bytes a hit. The nearest hits are a lottery: a best copy that has all descriptors is no nearer in any one |
| **list every near image in a few lookups, and count** | built. A copy with 70% of the descriptors is in all of 24 such **rolls** once in 5,000 |

A member takes four bytes: 24 bits of its key, its **initials**, and a rough distance and scale. Short rolls have whole keys. The best of long ones are asked for again, by their initials.

**The verdicts tell the crowd.** The first records say which of the query's descriptors the copies have, and how near. A lookup whose last hit is no farther than that is filled, and the same distance bounds its roll.
That replaced the [strays and their recapture](sounding-the-crowd.md). It first took four known copies, and a search among 4,000 faint ones that had found three was complete with two results. Now two suffice, if others push either out of a quarter of the lookups, and one if it is half.

**A wrong answer on the way.** Among 6,000 bare edits, 6 of 1,038 complete answers to a further edit lacked the original. In most, the few images that were read first were unlike the query, since two edits share little, so no verdict showed a crowd.
Yet 53 to 60 of 88 lookups were full of near hits. Now half of them call the roll unless a strong copy is known, and a search whose copies all prove only `similar` reads on. Then none of 1,038 lacked it, on two of those three seeds and a new one. They read 31 to 33 records. That was without the exception for a strong copy, and the needless rolls then cost an overloaded simulated network half its goodput.
That rule [made ordinary searches call the roll](bugs/ordinary-searches-call-the-roll.md), and one about packed lookups has replaced it.

## Finding the one best among 20,000

Eight peers on two cores held one copy with all 300 descriptors, and 20,000 with 70%. The computer's other cores were crowded, so the times are rough. Each row changes the last.

| | best first | CPU, ms |
| --- | --- | --- |
| 24 rolls, and 128 finalists sought by key in 64 further lookups, among only 8,000 | 20 of 20 | 166 |
| no seeking: the rolls alone decide | 7 of 40 | 175 |
| 512 finalists in 16 further lookups, which scan as a roll does | 37 of 40 | 246 |
| 1,024 finalists, and short rolls count less | 111 of 120 | 237 |
| **a roll asks every likely word** | **120 of 120** | 250 |

**Wrong guesses.** Seeking looked five times cheaper than scanning. It took a microsecond for each finalist and segment, and was 29% of the CPU.
The misses looked like too few lookups, but were borders: one roll in eight was short, since the lookup's budget had not paid for the word with the rest of the crowd. An empty roll in a further word costs next to nothing.

**What stands in the way of the wait.** 40 rolls of 14,000 read 560,000 rows, and a row lies on a page of its own. Over a quarter of the CPU is the one instruction that first touches it.
Reading rows in the order in which they lie, and not by likeness, gained nothing that we could measure. Initials in the cells would spare the rows, at 3 bytes more for every posting and without a distance. That was not tried.

## Photographs

Three photographs had 2,000 edits each. Half were cropped to between a quarter and the whole, and two in five had a further edit or overlay. Every query was compared with every copy, to know the best.
Rankings were first tried on those distances alone, with 240 queries and 30 reads.

| ranking | the best is first | within 0.005 of it | mean lack of score | no copy at all |
| --- | --- | --- | --- | --- |
| the votes' best ten alone | 26% | 51% | 0.060 | 10% |
| and the twenty in most rolls | 42% | 68% | 0.046 | 7.9% |
| rolls weighed by the root of their length | 41% | 68% | 0.030 | 3.7% |
| by their length | 37% | 65% | 0.024 | 2.1% |
| by the share of lookups within the box of an image's matches | 35% | 63% | 0.023 | 2.5% |
| **rolls count against an image if other pictures have them and the crowd has not** | 42% | 68% | 0.024 | 2.5% |
| the same, learning again after ten reads | 42% | 68% | 0.024 | 2.5% |

From 16 lookups to 150 the figures hardly moved, nor with limits from 150 to 500. **The score is the limit.** It is mostly the spread of the matches, so 216 of them can beat 249.
For a query with a sticker, the best is a small crop that avoids the sticker, at rank 1,262 by its matches. And where the query hangs on a wall, those with the same wall lead every count, and are no copies.
So the last rule was built, beside the root of the length, and a search that has met mostly other pictures prefers those whose keypoints are large, which are crops.

This gives up exactness among 30 to 1,530 copies, where every copy used to be read. A limit of some hundreds for that would have made the middling picture the dearest. `exhaustive=true` still reads them all.

On eight real peers, with 40 searches for each photograph, before and after the rule for crops and reading on behind an overlay:

| | first within 0.001 of the best | mean lack of score | complete with fewer copies than exist and fit | records, mean |
| --- | --- | --- | --- | --- |
| before | 20, 25, 10 | 0.011, 0.007, 0.031 | 2 | 37, 35, 83 |
| after | 21, 25, 14 | 0.004, 0.006, 0.021 | 0 | 43, 34, 84 |

The rule was made on those queries. On 120 others, before it, the counts were 24, 23 and 8, and one answer had no copy at all. Two of the third photograph's answers are `partial`. One of them has 8 copies among 2,000, and gave up after 1,530 reads.

## Parts and logos

A crowd that shares only a part gets the same roll, and only its leaders are read. So a copy of a logo is sought among 4,000 `similar` pictures in place of 255, and also once the search has another copy, if it has read four of them.
One probe now goes to lookups that are full of all but equal, unread images. The test of [the first of two wrong answers](bugs/overlays-depend-on-what-was-read.md) then passed in one run of two, so both stay open. The second has a part of 12 descriptors, which too few lookups meet.

With `mosaic load --sharing 0.15` a search now reads 5.8 and 6.1 records on two seeds, with a p99 of 21 and 22 ms. That **misses** the aim of five, and is more than the 5.1 to 5.4 before. The choice of lookups changed meanwhile, and we did not tell the two apart.
Since [packed lookups call the roll](bugs/ordinary-searches-call-the-roll.md), it is 4.6 on two seeds (`bench/crowds.py --cases parts`), and that first test passes in 20 runs of 24.

## What it costs a filter

While results are lacking, a search calls the rest of the rolls, since a small crop may be in too few of the first. That makes a search for one picture behind 300 strangers' copies two to three times as long as an unfiltered one. Fewer rolls would lose such crops, so we kept them.

## The rules in 0.7.0

### How much a search asks

Few descriptors survive a heavy edit, and those that do may cross a border between words. A search makes the likeliest lookups all at once: for bare descriptors about 90 among 16 peers,
300 among 2,400, and 140 to 160 among 60,000, which go to 128 peers. What it finds never shortens it, so one copy hides no other. Its **breadth** sets how much it asks: 80 for bare descriptors and 192
with keypoints, or a quarter of the descriptors if that is more.

**Recall@1** is the share of edited copies whose original comes first. This is it for heavy edits, with a whole network's words in one process ([`recall_bench`](fewer-teams.md#result)).
[Performance](figures-of-0.5.0.md#large-collections) has it for 400 million images.

| | photographs | synthetic images |
| --- | --- | --- |
| 2,400 peers | 0.984 | 0.979 |
| 60,000 peers | 0.970 | 0.963 |

### How it works

1. The peer sends each chosen descriptor to a holder of its word, or of several near a border.
2. Each lookup returns its four nearest images. A hit votes by how far it stands out from the fourth.
3. The peer reads the records of the best candidates, and compares each with the query. Only an image with a live listing is returned.
4. While it has fewer than `k` copies, it asks for more hits from every lookup that is full of copies, excluded or removed images.
5. If the images that it has read fill some lookups, or 4% of the lookups have only very close hits, it [calls their roll](calling-the-roll.md). So weaker copies hide no better one.

Most searches take two rounds, which a picture's further views share: lookups, and then records. A round is one round trip, and a second if the holders [confirm](juries.md) it.

A search that would end without a copy also calls the roll if its two likest bare images are copies of each other, and a bare one spends its probes if three lookups are full of near hits: [why](bugs/edits-hide-their-original.md).
