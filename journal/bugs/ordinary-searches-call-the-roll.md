# Ordinary searches call the roll (open)

**This is the largest cost of the main job.** It came with the last changes to [the roll call](../calling-the-roll.md), one of which mended a wrong answer. Those were tried on crowds, and not on the ordinary mix.

## Where the time goes

`bench/many_peers.py --peers 1440 --seconds 24` on 32 quiet cores, at 5c5bd257 and 0.6.0 in turn. The bare floor is 1.5 ms of CPU in a peer's second.

| | 0.6.0 | now |
| --- | --- | --- |
| search p50, ms | 11.2, 11.6, 9.3 | 12.4, 12.6, 12.4 |
| p99 | 31, 37, 22 | 124, 140, 143 |
| complete, % | 100 | 99.68, 99.71, 99.75 |
| a peer's second: wake-ups | 79, 76, 76 | 42, 42, 43 |
| its datagrams | 103, 101, 100 | 109: reads 93, writes 8, heartbeats 3.4, hearings 3 |

Hedges were 1% of the read messages, and the same three machines were last in only 15% of the searches. So the last searches had more work, and waited for nobody.

Among 360 peers, one run each, a build from before those changes had a p99 of 6.7 ms and 14.5 datagrams of reads in a peer's second. This one has 17.7 and 32.2.

## The cause

A roll is now called if no strong copy is known and half of the lookups are full of near hits. In 311 ordinary searches there, 45 to 75% of the lookups nearly always were, since "near" is relative to a list's background.
The searches that had been wrong had 60 to 68%. **So that share cannot tell them apart.** Another change calls a roll on one witness, and we did not separate the two.

| ordinary searches, about | lookups rolled | records read | kB |
| --- | --- | --- | --- |
| a fifth | none | 3 to 6 | 24 to 90 |
| two fifths | 24 | 4 or 5 | 75 to 110 |
| a third | 24, or about 100 | 13 to 21 | 260 to 360 |
| the rest | about 100 | 41 to 499 | 700 to 8,300 |

## What to try

Taking the rule out brings back the wrong answer, in 6 of 1,038 searches among 6,000 edits, so it stays.

- Judge the near hits by their distance, and not by the background. The nearest of thousands of edits should be far nearer than a stranger.
- Let a lookup's answer say how many postings are near. A crowd has thousands.
- End a roll that was only a guess if its lists are short. That saves the records, but not the round.

No test shows it. One should bound the bytes of an ordinary search among a few thousand synthetic images.
