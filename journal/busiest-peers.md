# What the busiest peers do

## The problem

The busiest peer should have under twice the mean over each five-minute half of a [trial](unattended-trial.md#a-trial-on-many-machines).
On separate machines, 2,400 peers had about 2.5 in CPU and 2.2 in lookups. Over spells of 70 s, 12,000 had 2.35 in CPU, 1.95 in postings, and
4.7 in lookups, or 9.7 after the hot words changed. [Earlier work](one-balancer.md) had measured how busy those peers were, but not who they were.

So `experiments/simulated_balance.cpp` now runs the trial's ten minutes, loses two of 40 machines at half time, and describes the busiest peers.
It fits 480 to 720 peers. `experiments/hottest_words.cpp` sends the generator's queries through the seeds of larger networks.

## Causes and changes

| who was busiest | why | change |
| --- | --- | --- |
| lookups: a peer that stands in for a lost one | Readers prefer the holder that can answer the most. A peer in two teams drew the reads of both. | Among teams, the holder with the second most sets the bar for that preference. |
| lookups: the holders of a word that has just become hot | The planner looked every 2 s, at rates smoothed over 6 to 10 s. | A surge wakes it, and counts at its own rate once a fresh sample confirms it. |
| lookups: a holder whose mates are on slow machines (by arithmetic) | Readers favour it by up to 1.7, but words split by the mean of all four. | Nine tenths of its own rate count too. |
| postings: a hot range's further holders | Between 1.6 and 1.7 the balancer acted before the word split. They then stored the range on top of their own team's, and kept it. | Among teams a range gains holders only above 1.8 by itself, not 1.2. |
| postings: a team with two long lists | No other team has room for either. It gives away its light ranges until its bytes are 1.3, which allows about 1.95 in postings. | A team that two polls find above 1.7 splits its longest list. |
| CPU: a hub, among 60,000 (by arithmetic) | Hubs were drawn by lot. | Steps of the golden ratio visit the teams, and their three members take turns. |
| CPU: the holders of a retired word (by arithmetic) | Each answer carried the plan, of up to 4 KB. | A message carries it once. |

## Results

Simulated peers, one run each, as the busiest over the mean. Datagrams are those sent and received.

| | datagrams | lookups | postings |
| --- | --- | --- | --- |
| 480 peers, first half: before | 2.37 | 1.60 | 2.21 |
| after | 1.84 | 1.53 | 1.54 |
| 480 peers, second half: before | 1.86 | 2.23 | 1.68 |
| after, two seeds | 1.88, 2.08 | 1.53, 1.44 | 1.52, 1.53 |
| 720 peers, after: both halves | 1.92, 1.97 | 1.50, 1.55 | 1.67, 1.50 |

The first row had 16 machines. In the third row, and with the second seed of the fourth, only a minute of load came before the loss.
In single spells of 30 s after the loss, lookups were up to 3.8 before, and up to 2.2 after. We did not run each change alone there. These were measured apart:

| change | before | after |
| --- | --- | --- |
| a word with 75 times the mean peer's lookups retires, among 200 simulated peers, four seeds | after 2.2 to 3.0 s | after 0.5 to 0.6 s |
| 26 equal lists among 25 teams: the busiest team's postings | 1.92 | one list splits |
| most turns of one peer as a hub in 5 minutes, among 2,400, 12,000 and 60,000, computed | 11, 7, 8 | 5, 3, 3 |

Datagrams overstate CPU, since a copied list counts in full. First holders have 1.4 times the mean datagrams. But among 480 real peers on equal
cores (`bench/balance.py --spells 6`, before the two changes for postings) they used 4.0 ms a second against 3.4, which is 1.14 times the mean. The busiest had 1.43 in CPU,
1.61 in lookups and 1.61 in postings. So we did not relieve first holders, and we suspect that the 2.5 on separate machines is mostly their unequal speed.

## Recall

`recall_bench --half 1`, 4,000 hard synthetic queries, with a standard error of 0.003. With `--adapt`, every word that has a team's share of the lookups splits, as
widely as the product would. That is one set of hot clusters, whereas a trial has five.

| peers, images | words | hard recall@1 | teams asked |
| --- | --- | --- | --- |
| 2,400, 24,000 | 953, then 1,518 | 0.977, then 0.977 | 114, then 110 |
| 12,000, 50,000 | 4,942, then 7,393 | 0.970, then 0.972 | 154, then 153 |
| 60,000, 100,000 | 27,187, then 43,227 | 0.960, then 0.961 | 187, then 201 |

At full size the vocabulary passes 32,768 words, where a search's budget rises by 14 datagrams.

## What is left

After a change the hottest word has 48 times a team's lookups among 12,000 peers, and 150 to 170 times among 60,000. Readers go on asking it
until they hear that it has retired, and those redirects count as lookups. If that takes 2.5 s on average, it adds 0.4 and 1.3 to the
five minutes of its holders. **So we expect lookups to miss among 60,000 peers.** Quicker gossip for words would cost every peer about a tenth more
datagrams, since some word is always splitting there. We did not build it.

A further holder of a hot range may still be left with too many postings. Its three mates are light, so no move of their ranges is worth making.

## What went wrong

- Waking at a surge dated a burst's heat from its very start, and bursts of 3 s split words. Heat now counts only up to the previous look, unless the surge goes on.
- We first kept further holders away by requiring a team at 1.85. The sampled mean is 8% off, so teams at 1.7 passed, and postings reached 2.0 among 720 peers.
- The first test of a surge had no other traffic. Beside a mean of zero, the old rule was nearly as quick.
