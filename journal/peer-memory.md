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
