# Routes without suspensions

## The problem

Among 12,000 peers, searches stayed slow for minutes after a tenth had been cut off for 25 s. The copies healed within 20 s. The routes did not.

1. A route listed the serving holders, so each suspension and each return was news for every peer.
2. A tenth touches over a third of the ranges. A link carries 250 routes a second, so among 60,000 peers the backlog is 6 minutes, and over 20 for peers that are alone on their machines.
3. A stale route lacks the holder that has returned, which may be the only one in the reader's region. The other three answer, so no redirect corrects it.

A small simulated network shows this if its allowances are cut in proportion. With 240 peers, searches were slow for 10 s at the full allowance, 40 s at that of 12,000, and over 260 s at that of 60,000.

## Options

| option | why it lost |
| --- | --- |
| Gossip no route that has under four holders | Tried: over 90 s. Returns change the order, and stand-ins the holders. |
| A route names the assigned holders, and never changes for less | Tried roughly: 30 s. But a suspended first holder returns as the last. So a tenth of the teams would cost their writers a redirect for ever, and a publish meets 186 teams. The health of small networks also counts from routes. |
| Give the first holder its place back | One more change of first holder, with its comparison of recent writes, and to the peer that failed last. |
| A larger allowance | 90,000 routes are 4 MB for each peer. |
| **Gossip a change that is likely to pass only once it has lasted** | Chosen. |

The gossiped fact is unchanged, and so is every network below 96 peers. What lasts for 2 to 4 minutes is gossiped after all, so a new order or a long suspension does reach everybody, spread over two minutes, and costs only redirects until then.
Members keep the true route beside the gossiped one, and send it with each redirect.

## The peers' facts then matter

Readers now avoid a holder by its row: gone, or slow, which a suspended peer declares. `ATenth` has 120 peers in three regions 150 ms apart, with the allowance of 60,000. One seed, and the rows are cumulative.

| | changes to a peer's routes by 15 s after the heal | of the 12 that were cut off, listed as gone after 5 s | wrongly avoided 15 s after the heal | and 40 s after |
| --- | --- | --- | --- | --- |
| before | 284, with most still to come | 0 | 9.6 | 3.9 |
| passing changes are held back | 64 | 0 | 10.0 | 5.6 |
| facts about peers may save up the allowance for 3 minutes | 64 | 0 | 11.0 | 0 |
| a suspended peer that is silent is reported, and `slow` ends with the suspension | 0 | 11.5 | 0 | 0 at 25 s |

Readers did not heed `slow` in the first row. No search was incomplete in any.

**A surprise** was the 64. Over 150 ms, half of the dead were suspended as slow before they counted as silent, and nobody reported them until they lost their votes.
That was too late to tell a mass outage, so 19 ranges were copied for nothing. The first remedy reported a stuttering peer every 5 s, and raised the datagrams of `stutter_90` from 1.06 to 1.20 times calm.
A peer that has declared itself slow is now spared, which leaves 1.14. The rest was not traced.

**The balancer made news too.** The test later saw 16 changes. Its log showed ranges being handed to other teams during the cut and just after it, since the absent seemed idle and their teams busy.
Nothing now moves for balance during a mass outage. Hot ranges still gain holders, and full peers are still relieved.
Words do not split in an outage either, and that used to last 90 s however soon the peers were back. Among 3,000 peers whose hot words kept moving, the busiest had 4.6 times the mean's lookups over that time, which we put down to this.
So an outage now ends 20 s after the peers return.
**That did not help.** The next such run, which had many other changes too, had 6.3 times the mean, and no more postings handed over. The pause in moves may be to blame. We would next allow moves for reads that are higher than an outage can explain.

On 120 real peers (`bench/outages tenth`, one run), all 905 searches and 128 publishes from the cut on succeeded. Search p99 was 19 ms before, 18 during the cut, and 21 in the 15 s after it.

## A lost machine is not one fact

That was the plan, and it was not built.

- The target is met without it, also with one peer on each machine. That is what volunteers have, and there such a fact gains nothing.
- A machine's 120 peers are reported by 120 teams within the same second, and each team knows of one. A fact about the machine would either come after those, or have to hold them back while somebody probes its other peers.
- A wrong one would make everybody avoid 120 sound peers.

By arithmetic, a tenth of 60,000 costs each peer 18,000 facts, or about 750 kB, over 40 s. Three minutes' savings hold 2.1 MB, but only 540 kB for a lone peer.
With one peer on each machine the test did run out: 0.8 peers were still wrongly avoided 20 s after the heal. So lone peers save for 6 minutes.
A second such partition within that time heals more slowly among them.
