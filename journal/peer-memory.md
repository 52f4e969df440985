# A whole peer in 64 MiB

**Problem.** The store, the directory and the vocabulary had each been measured alone: 19.5 to 45, 9 and 21 MiB. A peer
has all three, and two tables in the transport that nobody had counted.

## Measuring it

No machine of ours runs 60,000 peers, and a real peer that is told of absent ones moves its ranges to them. So
`bench/store/whole_peer.py` runs three real peers that each hold everything, and one of them has a full network's tables
beside its own, in the same process: the product's directory with 60,000 peers and 120,000 routes, and the transport's
sessions and routes at their limits. Those tables are filled once and then rest, so what churn does to them is not seen.

Postings spread over 250,000 words would make tiny lists, where a real share is about 16 long ones. So the vocabulary's
root has 16 trained centres and one that is far from every descriptor, and the other words lie under that.

The peer takes 27,000 images in bulk, and then for a minute 200 searches, 80 publishes and 4 removals a second. That is
several hundred times its share of the full load, and ends with 9.4 million postings. Private memory, in MiB:

| | empty | most in the bulk load and after it | most under the mix | at rest |
| --- | --- | --- | --- | --- |
| before | 35.0 | 82.8 | 85.8 | 60.3 |
| centres read from the vocabulary's file | 18.7 | 60.7 | 63.3 | 43.9 |
| long lists trained one at a time; the peer has spare threads | 19.1 | 61.3 | 66.0 | 44.2 |
| tails reuse memory | 19.2 | 56.6 | 60.0 | 44.4 |
| the same half an hour of commits later (`82aa0ac`), three runs | 19.1 to 19.2 | 60.0, 61.1, 62.9 | 63.0, 63.2, **65.0** | 42.9 to 45.6 |

So 8 million postings fit, in bulk and at rest. Under the mix, with 18% more postings, one run in three passes 64 MiB,
and the single run of 60.0 may have been luck.

It keeps 182 bytes of disk a posting, with the vocabulary's file. The copy set has no thumbnails: each kilobyte of
thumbnail adds 3.4 bytes a posting, so a collection with thumbnails above 5 KB passes 200.

## Centres in a file

Centres were 17 of the vocabulary's 21 MiB, and already lay in a file that only grows. Mapping it is easy; trusting it
is not. A page that is evicted and comes back damaged would send postings to the wrong word, and gossip would spread it.

A split's successors are named by a hash of its centres, so the plan already holds a checksum. Each use verifies it.
A plan that fails counts as unknown, which needs no new rule: any part of a vocabulary is a correct one, and the word's
holders hand out its plan. The first 2,048 plans stay in memory, so a small network never pays for the check.

The price is that a cold centre is a disk read on the peer's thread, if the kernel has evicted those 18 MiB.

## Holes, not data

Under load the main heap had 39.5 MiB, of which 27 to 29 were in use. I suspected the workers' arenas, but they had 4 MiB
of holes between them. A new tail reserved all its room while the last was still being flushed, so two generations took
turns in twice the pages. It now starts with a sixth, and takes the rest once the old one is likely to have gone. Cells
also reuse the blocks that other cells have outgrown.

What is left at rest is the tables (13 MiB), the vocabulary (4), and, by estimate, the trees and the names (11 each).
Trees could be mapped too, but a lookup has no time to verify them.

## After suspension

`bench/store/whole_peer.py` was run again once slow holders could be [suspended](suspension.md), one run for each row, on four cores
of a busy machine. The figures are MiB of private memory.

| | at rest | most in a bulk load and its tidying | most under the heavy mix |
| --- | --- | --- | --- |
| 0.4.0, in the same conditions | 47 to 50 | 69 | 77 |
| with 1 MiB of recent batches for each range | 53 to 67 | 92 | 96 |
| the same with 64 KiB | 50 to 56 | 71 | 98 |
| as shipped, with 128 KiB outside a suspension | 52 to 58 | 69 | 77 |

The recent batches explain the bulk load. They do not explain the 98 under the mix, which was gone in both runs of later sources.
We did not find which change cured it, or whether the machine's other work had caused it. 0.4.0 had measured 60 to 65 in its own
runs, so some of today's miss of 64 MiB comes with the conditions, but at rest a peer does take about 6 MiB more.

## At its real share

The figures above are of a peer under 600 times its share, and a heap profile showed that 5.4 MiB of them were **the benchmark's own**. Its 60,000 absent peers all had the same
machine, so each was listed again as a mate, and their news was never passed on, because no time passed for those tables. With both mended, an empty peer takes 21.9 MiB in place of 27.3.

At its real share a peer takes ten minutes to fill a log, and days to merge a long list. So the benchmark now sends ten times the share, first while the merges and training after the
bulk load go on, and then for a minute more. The most private memory in MiB, one run a row, on four cores of a machine whose load average was 40 to 100:

| | bulk load | tidying, ten times its share | ten times its share | 600 times | the rest after that |
| --- | --- | --- | --- | --- | --- |
| the mended benchmark | 67.9 | 69.3 | 59.5 | 73.2 | 69.3 |
| blocks from 128 KiB are mapped, and not from 512 | 65.4 | 63.0 | 58.8 | 70.8 | 67.6 |
| also a merge's buffer is reserved; logs of 2 MiB | 63.5 | 63.8 | 55.2 | 68.1 | 70.7 |
| logs of 4 MiB again; each of two workers returns freed pages once a second | 56.7 | 57.7 | 55.1 | 72.0 | 58.7 |
| once a second between them, two runs | 67.0, 64.0 | 63.2, 62.6 | 60.8, 60.2 | 78.6, 74.2 | 69.6, 64.0 |
| **twice a second between them, as shipped** | 63.5 | 54.5 | 60.5 | 70.6 | 62.4 |

The excess was holes again: after the bulk load, 16 MiB of the heaps were free but resident. They were returned only once a worker had been idle for 5 s, which is never
while merges go on. Returning them took 1.8 ms at the median and 4.3 ms at p90, and the peer's thread may wait for the allocator meanwhile. It happens only after a flush, a merge or a
scrub, so at a peer's real share it is rare.

Shorter logs cost 6% more writing and twice the files, and did little for the peaks, so they stay at 4 MiB. We did not measure the reserved buffer alone.

Small peers pay for this with page faults: 49 a request in place of 22, among 8 peers at 100 searches and 20 publishes a second. In two runs each their search p99 was 4.3 and 3.5 ms against 3.6 and 3.3 before,
and CPU 4.5 and 4.7 ms a request against 5.0 and 4.0. So few runs cannot tell that from the spread.

Runs differ by about 5 MiB, which is probably how full the log happens to be. So a peer near its share is under 64 MiB with little to spare, a bulk load is at the limit, and 600 times the share is still
above it. What rests is 11 MiB of names, 7 of trees, 13 of tables and 5 of vocabulary. The tables still see no churn, and the peer has only two others to talk to.

## The peak while words arrive

A peer that [fetched 250,000 words](what-grows-with-the-network.md#memory) once took 82 MiB, and 107 when we ran it again. We suspected the queue of writes to the vocabulary's file.
The cause was that a first holder stores every known retirement that its range lacks, and began a handover for each at once: 20,068 at one of three peers.
It now has at most 512 under way. The set of retirements that were read, and the list of a range's, also stopped being trees.

These are the phases of `whole_peer.py` with synthetic images and data in memory, on two cores of a busy machine. The rests were shorter, and ten times the share lasted only the 20 s of tidying.
The most private memory in MiB, one run a row:

| | while the words are stored | bulk load | tidying, at ten times its share |
| --- | --- | --- | --- |
| before | 107.0 | 74.1 | 73.9 |
| 512 at once | 33.0 | 63.9 | 66.3 |
| and no trees | 34.1 | 66.2 | 74.3 |
| the same again | 33.8 | 66.6 | 66.5 |

**The target of 64 is still missed**, and dropping the trees gained nothing beyond the spread. The peak was one of small networks with a large vocabulary: among 60,000 peers each holds a few retirements.

A heap profile of the full peer after a restart shows what is left. No part is large enough to close the gap without a new design.

| | MiB |
| --- | --- |
| names of entries | 12.1 |
| the draft of a value file, reserved but only partly touched | 8.0 |
| cell trees of 16 lists | 6.9 |
| routes, and their index by holder | 6.9 |
| peers, and their two indexes | 6.1 |
| the vocabulary | 5.9 |
| the transport's sessions and routes | 4.9 |
| tails | 3.5 |

The benchmark's shape is older than the design. The seed for 60,000 peers has 26,102 words, not 250,000, and a peer holds one or two lists, not 16. That should save about 5 MiB of
vocabulary and some of the trees, and cost more in training. We did not measure it.
