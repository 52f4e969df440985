# What grows with the network

## The problem

A peer has one thread, and a search waits for the slowest of 186 peers. So a chore of 10 ms every 15 s at each peer is met by one search in eight.
A review listed what grows with the size of the network. The target was that no request or timer holds the thread for over 1 ms among 60,000 peers.

`bench/full_size_chores.cpp` runs two whole peers in the simulator, tells one of 60,000 others and 131,072 routes, and times every event by the real CPU clock.
An earlier version timed a list of chores that we had thought of, and so could not find the others. After 80 minutes of moves at random, the ranges are far more scattered than teams leave them.

| in ms | before, two runs | after, four runs |
| --- | --- | --- |
| the health and index figures of a status call, mean | 11.9, 14.8 | 0.005 to 0.009 |
| joining: CPU of both peers | 395, 407 | 189 to 228 |
| its longest event | 8.1, 8.6 | **1.7 to 1.9** |
| longest event in 80 minutes of churn | 18.6, 20.0 | 0.9 to **1.1** |
| when five machines are lost and replaced | 16.0, 16.1 | **1.1 to 1.6** |
| when a tenth is cut off and returns | 1.7, 2.1 | **1.4 to 1.8** |
| CPU of both peers for that | 60, 76 | 122 to 196 |
| drawing 32 peers, as a search does | 0.017 | 0.006 to 0.008 |

Bold figures miss the target. The machine was busy compiling, and runs differ by half. What remains in the outages is one message of gossip.
Halving those again would meet the target, but the news of a lost tenth would take 5 s, and readers wait for dead holders meanwhile.

## Counting copies

The health counts the live holders of every route. The roofline of a pass is reading 10 MB, or about 1 ms, so no pass would do.

| option | why it lost |
| --- | --- |
| Serve the log's last count | It was up to four minutes old, and repairs are timed by it. |
| Make the pass in small steps | It ends the pause, but each scrape still costs 12 ms, on 120 peers of a machine. |
| Count a sample of the routes | One lost team in 15,000 spoils 1% of searches, and a sample misses it. |
| Recount only the slices of the ring that changed | With 16 moves a second, a quarter of 1,024 slices change between two scrapes. |
| **Follow each change** | Chosen, and the only one built. |

Nearly all routes have four sound holders, so only the others are kept, with a histogram of their kinds. A change to a peer needs its routes. A team's ranges lie side by side, so the index notes only slices of the ring, in about 1 MB.
The price is the row for the tenth: each fact about a peer now reviews nine routes. A test compares the result with a fresh count through 4,000 random changes.

## Health by shares

With 3% churn an hour about 100 ranges are always short of a copy, so every peer would always have said `degraded`. One stalled peer made all say `unavailable`.
One in 200 lies between that churn, 0.08% of the ranges, and one lost machine of 500, 0.8%. Stuck ranges count as `unavailable` from one in 3,000, where a tenth of the publishes can fail.

## Smaller things

| what | now |
| --- | --- |
| A table copied itself whole each time that it doubled, and a draw at random stepped through 1,024 slices | It has 16 arcs, which grow and count by themselves. |
| Each report of a death searched a list of up to 4,290 | Deaths are counted by the second. |
| Finding a peer by address or machine was a pass over all | Two indexes, of 1 MB each. |
| A reply of 1,400 facts was merged at once | 256 at a time. Smaller replies would have tripled a distant joiner's round trips. |
| Hundreds of gone peers were forgotten at once | 64 a second. The first version stopped after one batch, since the rest then counted as few, which are kept for a week. |

## The longest events that remain

The simulator repeats the same events, so the least of five runs for each one leaves out most of a busy machine's noise. The longest such event, in ms:

| | joining | churn | five machines lost | a tenth cut off |
| --- | --- | --- | --- | --- |
| before | 1.72 | 1.11 | 1.42 | 1.57 |
| **a team's ranges are described once when one of its peers changes** | 1.77 | 1.10 | 1.18 | 1.44 |
| also, the check that routes cover the ring goes on from its last gap (`experiments/resumed_cover_check.diff`) | 1.88 | 0.83 | 1.04 | 1.29 |

The last change cannot touch the last three columns, so they show a drift as large as the first change's gain. The target is still missed.

Half of the longest event of joining is one pass over all routes, when the last has come. Resuming did not shorten it, so that was left out.
In the outages, three tenths of a long event go to finding a changed peer's routes. Reviewing them in steps after the message would be the next thing to try.

## Gateways

They had up to 2.7 times the mean CPU among 12,000 peers under faults. Suspensions now [make no news](routes-without-suspensions.md), and gateways gather routes for twice as long.
Among 3,000 real peers, 120 to a machine, gateways averaged 1.31 times the mean when calm and 1.24 under faults. The worst had 1.64 and 1.78, and none was among the twelve busiest under faults.
News grows with the network, so this does not settle 60,000. With the 16 routes a second expected there, `gossip_floods 720 120 12 100` gives the busiest gateway 48 datagrams a second in and out, beside any peer's 100. At 200 routes it is 124.

Sparing gateways their reads was not built. It would give their team-mates a third more lookups, which are nearer to their limit than the CPU is.
On 300 peers, counts by method showed the busiest senders to be first holders, which pass each write on three times, plan the epochs and supply the fills.

## The voters of key 0

If four of them restart together, every peer must take a new mark of its lineage, and until then peers refuse each other's frames. The review proposed to ask many ranges first.
We measured the harm instead, on 150 simulated peers in three regions. The mark reached all in 450 ms, since every call spreads it. No request failed from then on, and the slowest search took 491 ms against 149 before.
A needless mark costs that, and a missed one can lose writes after a restore. So the rule stays.

## Not done

- **A catalogue cannot split.** By arithmetic, each million named listings of one publisher cost the holders of its 256 shards 0.5 MB of memory. First holders, repairs and restores all derive a shard's key from the publisher alone,
  and a name's claims are ordered by that one key. So a split needs a handover like a word's, and its own model. More shards for all would move stored entries, and make a small catalogue cost thousands of reads.
  Leaving these names on disk would need no protocol, and is what we would try first.
- Dealing the ranges holds the founder for 0.3 to 0.6 s, once. Exporting and importing words, and a `recover` that [calls everybody](whom-recover-calls.md), are not done in steps.
- A peer keeps a note of each range that it has voted in, the vocabulary is never pruned, and each start fetches the directory anew.

## Memory

`bench/store/whole_peer.py` with synthetic images, 8.1 million postings, and its data in memory. One run each on four cores of a busy machine, in MiB of private memory. **The target of 64 is missed.**

| ranges | empty, at rest | most while it fetched the words | in a bulk load and its tidying | at ten times its share | full, at rest |
| --- | --- | --- | --- | --- | --- |
| scattered, as the bench used to deal them | 35.8 | 44.0 | 77.0 | 73.1 | 66.6 |
| in teams | 32.3 | 81.8 | 66.8 | 68.3 | 60.4 |

[Earlier runs](peer-memory.md), with other images and on a disk, had 21.9 when empty and at most 60.5 at ten times the share. The three new indexes explain about 3 MiB of the rise. The rest was not traced, nor was the peak of 81.8.
A peer without the large tables took at most 22 for the same words, and then 14.
