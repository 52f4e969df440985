# Can a peer wake up warm?

## The problem

With [proofs](reads-without-confirmations.md), a peer's second among 1,440 costs 3.7 ms and 46 datagrams. We wanted 2.6 and 43, and [bare processes](cheap-messages.md) take 1.5 ms. **Both are missed.**
This is where the rest goes, and what we tried.

480 real peers at their share of the load, on four cores of a crowded machine with AMD's Zen 5:

| CPU, by `perf` | % | datagrams in a peer's second | |
| --- | --- | --- | --- |
| the program's code | 50 | lookups and records; about twice as many among 1,440 | 13.8 |
| the C library and the clock | 11 | writes passed on to the other holders | 7.3 |
| sending, with delivery and waking the receiver | 13 | writes to hubs and first holders | 3.9 |
| waiting and receiving | 10 | heartbeats | 3.3 |
| the threads that sync | 10 | samples of load | 2.1 |
| the rest | 6 | gossip | 2.0 |
| | | polls and questions for the time | 1.2 |
| | | the rest | 0.7 |

No function of ours has over 1.3%. But functions that return one field have 0.4% each, which is about 0.4 µs for every wake-up. So the time goes to waiting for cold memory, one line after another.
Stepping through wake-ups showed that a third or more of them share 560 lines of code in 60 pages, and 360 lines of data in about as many.

Most samples of load come once, when the load begins: every peer then finds itself far above a stale mean, and asks 24 others. Spread over the benchmark's 30 s, that is 1.6 datagrams a second.

## The roofline

[`cold_touch.cpp`](experiments/cold_touch.cpp) follows a chain of 400 cold lines after each sleep, among 270 such processes. The times include the warming.

| the lines lie in | warmed by | µs |
| --- | --- | --- |
| 128 pages of 4 MiB | nothing | 98 |
| | nothing, in huge pages | 73 |
| | prefetching a line of each page | 65 |
| | **prefetching those very lines** | **8.7** |
| | the same, but only to the second cache | 50 |
| 16 pages in a row | nothing | 62 |
| | prefetching all their 1,024 lines | 8.6 |
| | the same, but only to the second cache | 12 |
| | **loading all their lines** | **5.6** |

So a peer that knew its lines could fetch them eleven times faster. This processor seems to drop prefetches, above all those for the second cache, and an earlier form of the program took 24 and 39 µs to prefetch the 16 pages.
A load is never dropped, but needs memory that still exists.

## Method

Variants ran side by side in one network of 480 peers, assigned at random. Each peer's CPU was fitted to its own counts of datagrams, lookups, syncs and wake-ups, and the variants were compared by what remained.
Standard errors are about 0.6 points for each variant. Each row is one run, against the same build without the change.

## Kept

**A new compiler's profile takes 5% off**: 4.9 and 5.3% in two spells of the full mix, and 4.5% with searches alone. The training now has 240 peers and hubs. The old profile also predated much of the code, and we did not separate the two causes.

## Tried

Having the linker put the functions that `perf` saw side by side gained 3% with the old profile, in a disturbed network. With the new profile it gained 0.2, −0.3 and 0.7%, so we left it out.

[The patch](experiments/warm_sets.diff) lets fifteen files note the objects that they use, in one wake-up of thirteen. It keeps a set each for waking, upkeep, reading and writing, and prefetches it when such work begins.

| after each sleep | CPU |
| --- | --- |
| prefetch the sets | −3.5% |
| the same, paced by multiplications so that none is dropped | −1.7% |
| only the set for waking, paced | −0.8% |
| all sets, paced, and the allocator's free blocks too | −2.1% |
| load the sets | peers died, presumably on memory that was not there |
| load 9 KiB of the stack, and the ways into the C library | −1.0% |
| load the hottest 32 KiB of code | +0.4% |
| load the hottest 96 KiB | +2.2% |

**We kept none.** A twentieth is too little for notes in every layer, which would go stale unnoticed. The peers share their code, so we take it to be warm already. What differs between wake-ups, such as
the asker's session, the list's rows and the kernel's own state, cannot be known beforehand.

We had expected a sixth. A first experiment stepped through twelve wake-ups in each peer, and then prefetched exactly their common lines: 7% less CPU for code, 12% for data, and 14% for both.
But the stepping had stalled the network, which was still at three times its usual wake-ups when we measured, and only the prefetching peers had been stepped. We should have repeated it before building on it.

## Is the vocabulary's growth a cost?

In a trial of 3,000 peers, 1,210 words became 5,228 in five minutes. We suspected that splits for traffic, which go at least eight ways, make searches ask more teams.
480 peers with a fitting seed ran their share of the load for 120 s, with other hot clusters after 60. One run each, on a crowded machine:

| a hot word splits at least | 8 ways | 4 | 2 |
| --- | --- | --- | --- |
| words, from 187 | 655 | 434 | 376 |
| splits, all for traffic | 65 | 61 | 61 |
| messages of a search | 75.4 | 77.4 | 77.8 |
| datagrams in a peer's second | 36.8 | 38.4 | 37.5 |
| epochs | 214 | 533 | 453 |
| busiest peer's lookups over the mean | 1.49 | 1.66 | 1.55 |
| hard recall | 0.985 | 0.986 | 0.984 |

The guess was wrong at this size. Fewer words save no message, and their heavier successors have to be moved. Eight stays. With only 120 teams, a search asks most of them anyway, so a larger network could still differ.

## Left to try

- A search's messages to one machine could cross the network as one datagram. That would not show on loopback.
- The samples of load could stop after a few, once those show that everybody has got busier.
