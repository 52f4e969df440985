# Filling a holder that is far away

## The problem

A fill had one page of 64 KiB under way. On real peers it took 59 MB/s on loopback, 1.1 over 50 ms, and 0.4 to 0.7 over 150 ms. A word of full size then takes up to 40 minutes, with three copies or two meanwhile.

The roofline is the thinnest of the lines, less 8% for headers, or the sources' repair rate of 32 MiB/s each. 20 MB/s over 150 ms needs 3 MB under way.

## Where do the pages begin?

Each page began where the last had ended, and the filler has no copy from which to guess. One word is one key with millions of names.

| option | why it lost |
| --- | --- |
| Larger pages | A message has 256 KiB, which gives 1.7 MB/s. |
| Cut the keys or the names into equal parts | Most of a range can be under one key, and names share long prefixes. |
| The source keeps a cursor, and each request gets the next page | A request that is handled twice leaves a hole. It ties a fill to one source, and does nothing for an old copy. |
| A stream in the transport | A second kind of traffic, with its own loss recovery, for one user. |
| **A source outlines the range: where each stretch of 48 KiB ends, and its digest** | Chosen. |

Any source can then send any stretch, in any order. The digests replace the old comparison by doubling spans, so an old copy with scattered gaps is as quick as an empty one.
A source that fails is dropped, and its stretches go to the others. That replaced the random subsets by which retries used to get round it. The price is that one source reads the range once more.

## How much may be under way?

The transport does not pace calls. A fixed window of 3 MB would put a queue of 2 s on a line of 10 Mbit/s, and searches would wait in it. So the window follows delay.
It grows by a quarter in each round trip until three pages in a row are late, and then steers towards a queue of a twentieth of the round trip. One late page means nothing, since at 0.5% loss a fifth of them are.

`DistantFill.*` in the simulator, over 150 ms, with the start included. The p99 is that of calls in the class of searches between filler and source, over the bare round trip.

| | window counted in stretches | and not opened after a late page | **window in bytes, and pages of 5 ms** |
| --- | --- | --- | --- |
| no limit, 80 MB | 24.0 MB/s, p99 1.01 | 24.0, 1.01 | 24.4, 1.01 |
| the filler's line has 5 MB/s | 4.37, **1.51** | 4.39, **1.51** | 4.37, 1.42 |
| the same, and drops at a queue of 25 ms | **3.77**, 1.17 | **3.72**, 1.17 | 4.05, 1.18 |
| three sources' lines have 1.25 MB/s each | 3.09, **1.98** | 3.15, **1.90** | 3.20, 1.44 |
| three upload limits of 2 MB/s | 5.16, 1.01 | 5.14, 1.02 | 5.10, 1.02 |
| 0.5% loss | 17.6 | 15.9 | 18.9 |
| one source is cut off at the start | 10.4 | 10.4 | 10.7 |
| an old copy lacks every 20th entry, MB of the range a second | 19.9 | 19.9 | 27.4 |

Bold figures miss the target of 80% of the line, or of 1.5. The last column also starts with a wider window, and allows a twelfth of the round trip where the others allowed a twentieth.
The code has since gone back to a twentieth, because the row with the short queue later fell to 3.88. The window also opens quickly again after four round trips without a queue, since one pause of a busy machine halved a fill's rate.

**A wrong guess.** I blamed the opening for overshooting, and the second column shows that it hardly mattered. The cause was the grain. At 1.25 MB/s a stretch takes 42 ms,
so a window that is two too wide already misses. A stretch now comes in up to six pages, each about 5 ms at the window's rate.

The row with three thin lines later had a p99 of 1.17 to 1.23 with four seeds, and 1.51 and 1.53 with two. So the window now opens by 22%, which gives those two 1.45 and 1.47,
and takes the row without a limit from 24.2 to 22.9 MB/s. A fifth gave 1.44 and 1.46, and 21.8 MB/s.

## On real peers

`bench/distant_fill.py`: five peers on four cores of a shared machine, one list of 1.8 million postings, 100 searches a second.

The new holder took 190 MB in 11.0 s, or **17.3 MB/s against a target of 20**. Search p99 was 308 ms both before and meanwhile. That is one run, beside compilers.

## What is left

- A fill begins gently, so one of under about 60 MB does not average 20 MB/s. It is done within 3 s.
- A move for balance still has one source at 8 MiB/s, on purpose.
- A suspended holder's missed batches still come one page at a time.

## Why real peers were slower

Later runs took 37.9 MB/s with the data in memory, and 19.3 and 18.0 on a shared disk. We blamed the wait for a sync after each 4 MB. A trace of another run, at 12.8 MB/s, showed that it never waited.

One delay at a window of 200 kB had ended the quick opening. That needed four windows without a queue to begin again, and on a busy machine some page of each window is 2 ms late. The window took all 14 s to reach 1 MB.
Delayed pages now count against the clear ones instead of starting the count again, the bar is half of the allowed queue, and two windows are enough.

On the shared disk the fill then took 38.1 MB/s, and 21.1 and 10.2 while 240 other peers started and ran on the same four cores. So the target is still not sure on a busy machine. In the simulator the thin lines kept 4.3, 4.2, 3.1 and 5.0 MB/s, with a p99 of at most 1.37 times calm.

## Margin on a short queue

Twelve more bytes in each datagram took the line that drops at 25 ms from 4.05 to 3.98 MB/s. The window swung there: the queue overflowed, ran empty while the lost pages were sent again, and that looked like room.

| change | short queue, MB/s | what it cost |
| --- | --- | --- |
| close twice as hard | 4.2 | 3.9 on the line with a long queue |
| aim at a thirtieth of the round trip | 4.2 | 6 MB/s after a pause, from 24 |
| pace by the round trip that it aims at | 3.9 | a p99 of 1.58 |
| **open half as fast once it has met a queue** | 4.20 | nothing that the tests show |

A page's timeout now also allows for the source's repair rate. At 200 kB/s a source held pages back for over 4 s, and was dropped.
