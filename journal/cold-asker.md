# An asker among 60,000 peers

## The problem

The search p99 is [the asker's time](slowest-searches.md), and we had only profiled askers among a few thousand peers, whose tables are small.
Among 60,000, an asker looks up about 250 routes, 750 peers and their round trips, and thousands of words, all in tables that it last read 12 s ago.

[`cold_asker.cpp`](experiments/cold_asker.cpp) has the product's tables with 60,000 peers, 131,072 routes and 297,115 words. It sweeps 96 MiB
before each of 200 searches, and times the plan and the choice of holders. **Choosing holders took 1.2 ms**, which no smaller network had shown.
Nearly all of both parts was waiting for memory, one miss after another.

## What we changed

Medians in µs, on a crowded machine. The first three rows ran side by side, and so did each later pair. The changed functions were not
profile-guided. All versions chose the same holder for every lookup.

| | plan | choice of holders |
| --- | --- | --- |
| before | 2,069 | 1,336 |
| a search of a ring table starts where an even spread would put the row, and all rows are prefetched first | 2,264 | 580 |
| also round trips and successors are looked up in loops of their own, and plans lie in blocks of 512 | 1,704 | 434 |
| before, twice more | 3,315; 2,082 | 1,866; 1,396 |
| all changes, beside those | 2,465; 1,872 | 614; 476 |

So the choice takes a third of its time, the plan 10 to 26% less, and a search about 1.2 ms less. We did not time the plan's two changes apart.
The experiment keeps all centres on the heap, between the blocks of plans. A peer leaves most of them to a file, so the larger blocks may gain less there.

Prefetch instructions took two fifths of the walk's time. We take that for walks of cold page tables, which is why the plans now lie together.

## Where the rest of a peer's second goes

240 real peers on five cores of a crowded machine, by `perf`, before these changes. Such a network has no hubs. The shares are of all work on
those cores, of which the load generator and its script had about 5%.

| share in % | at their share of the load, 3.6 to 4.6 ms | idle, 0.71 ms |
| --- | --- | --- |
| sending, which on loopback includes delivery and waking the receiver | 16 | 25 |
| waiting for events, and receiving | 10 | 9 |
| the threads that sync | 14 | 0 |
| the program's own code on its main thread | 39 | 48 |
| the C library and the clock on that thread | 9 | 10 |
| page faults | 0.8 | under 0.1 |
| asking for the disk's free space | 0.5 | 1.1 |

No function of the program has over 1.2% under load. Idle, stepping through maps and reading the clock lead with 3% each. **So halving a peer's
second is still missed**, and we saw no single change that would gain over a twentieth. We did not try running the idle chores less often.
[Returning freed memory](peer-memory.md) does not show at this load: page faults are under 1%, and `madvise` under 0.2%.

| tried | result | why not |
| --- | --- | --- |
| the program's code in huge pages of its file, in alternate halves of one network | −2.4% with a standard error of 1.0, at equal wake-ups | It takes 9 of the 28 bits of address randomization. |

## Removals in a row

`bench/features.py` had `mosaic remove` at 40 ms, against 7 in 0.4.0. A lone removal never waited. But the benchmark removes 17 files in a row, and a holder allowed
only 12 flushes before it kept them 40 ms apart. In a network too small for teams it now allows 48 for writes that ask few holders, and the sustained rate
is the same. Allowing that among teams too made a crowded key's first holder sync 124 times, where its test allows 100.
Among 8 peers, the slowest of 17 removals took 16 and 15 ms, against 79 and 79. The medians were 14 and 13 ms against 12 and 12, and three earlier runs of the old pace had 19, 18 and 38.
We did not find why 0.4.0, which had the same pace, stayed within its burst.
