# Ordinary searches call the roll

**This was the largest cost of the main job.** It came with the last changes to [the roll call](../calling-the-roll.md), one of which mended a wrong answer. Those were tried on crowds, and not on the ordinary mix.

## Where the time goes

`bench/many_peers.py --peers 1440 --seconds 24` on 32 quiet cores, at 5c5bd257 and 0.6.0 in turn. The bare floor is 1.5 ms of CPU in a peer's second.

| | 0.6.0 | with the bug |
| --- | --- | --- |
| search p50, ms | 11.2, 11.6, 9.3 | 12.4, 12.6, 12.4 |
| p99 | 31, 37, 22 | 124, 140, 143 |
| complete, % | 100 | 99.68, 99.71, 99.75 |
| a peer's second: wake-ups | 79, 76, 76 | 42, 42, 43 |
| its datagrams | 103, 101, 100 | 109: reads 93, writes 8, heartbeats 3.4, hearings 3 |

Hedges were 1% of the read messages, and the same three machines were last in only 15% of the searches. So the last searches had more work, and waited for nobody.

Among 360 peers, one run each, a build from before those changes had a p99 of 6.7 ms and 14.5 datagrams of reads in a peer's second. This one has 17.7 and 32.2.

## The cause

A roll was called if no strong copy was known and half of the lookups were full of near hits. In 311 ordinary searches there, 45 to 75% of the lookups nearly always were, since "near" is relative to a list's background.
The searches that had been wrong had 60 to 68%. **So that share cannot tell them apart.** Another change calls a roll on one witness, and we did not separate the two.

| ordinary searches, about | lookups rolled | records read | kB |
| --- | --- | --- | --- |
| a fifth | none | 3 to 6 | 24 to 90 |
| two fifths | 24 | 4 or 5 | 75 to 110 |
| a third | 24, or about 100 | 13 to 21 | 260 to 360 |
| the rest | about 100 | 41 to 499 | 700 to 8,300 |

## The cure

Taking the rule out brings back the wrong answer, in 6 of 1,038 searches among 6,000 edits. So we traced every lookup of 1,300 ordinary searches among 500 to 40,000 images, and of 820 for a picture with 300 to 6,000 edits.
A measure must keep the two ranges apart:

| share of a search's lookups whose last hit is | ordinary | among edits |
| --- | --- | --- |
| near: within half of the background | 33 to 93% | 44 to 98% |
| close: within 0.4 of it, but at least 120 and at most 240 | 0 to 27% | 19 to 88% |
| the same, weighed by how close | 0 to 5% | 7 to 53% |
| within half of that | 0 to 2%, and 5% in one search | 7 to 62% |
| **packed: near, and within 120** | **the same** | **9 to 69%** |

**A search now calls the roll without a verdict if 4% of its lookups are packed,** and then of those that end close. That replaced three shares of near lookups: a quarter, half and nine tenths, for different verdicts.
The last had its own bug in store, since strangers reach it among 40,000 images. Half had also let a wrong answer through, at 44%. Faint crowds still need their witnesses.

Among 1,080 images with the words of 360 peers, none of 368 ordinary searches called a roll. They read 3.2 records and 56 kB, where it had been 34 and a median of 273. All 366 searches among 6,000 edits had the original.

Among 40,000 images none of 598 did, and they read 3.3 records, where it had been 23.

**What it costs.** Among 1,200 edits of each of three photographs, the best came first in 73 and 70 of 120 searches, and in 71 and 73 before. In both runs one answer for the hardest photograph was now `partial`, and its searches read 59 and 75 records, not 48 and 59.

**We first shipped the fourth row,** and 1 of 2,045 answers on three further seeds lacked the original. Thousands of edits are their own background, which halved the limit just where it mattered.
With the last row, and a share of 5%, none of 2,959 lacked it, on that seed and two new ones. Their least shares were 4.5, 5.7 and 6.8%, so we took 4%. By `density_bench`, at 400 million 0.4 to 0.7% of heavy edits of photographs reach 5% by strangers alone, and 1.5 to 2.2% reach 3.3%.
Such a roll costs a round. The rule is a threshold, so a query of which fewer than four lookups meet the crowd still depends on witnesses.

**Not built:** a count of the near postings in each answer. It had looked the most promising, but a hot cluster has thousands too, and only a read of their rows would count them.

`test_search_cost.py` bounds an ordinary search's records and datagrams.
