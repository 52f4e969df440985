# Where ranges live, and when they move

## The problem

Skew, not the average, buries peers. The starting design's model of 60,000 peers gave the busiest peer 3.2 times the
mean when placement ignores load, and 1.7 when members are the least loaded of the 24 to 48 peers near the range. It
also found that the mean must come from random peers (ring neighbours alone gave 2.0), and that a picture drawing 5% of
searches puts 9 times the mean on its holders, which only more holders cure. We kept all of these.

What the model left out is that every distinct neighbour costs heartbeats, and that every move costs search tail.

## Founding: scattered holders, or groups of four

600 real peers labelled as 10 machines, on one busy 32-core machine, with 6,000 images. The load is 1% of full size:
50 searches and 20 publishes a second.

| for each peer and second | each range to the least loaded 4 nearby | groups of 4 that share their ranges |
| --- | --- | --- |
| datagrams, seconds after founding | 39.6 | 22.4 |
| datagrams, idle later | about 41 (one peer's counters) | 10.6 |
| CPU, idle | 2.8 ms | 1.1 ms |
| datagrams under load | 126 | 58 |
| CPU under load | 9.7 ms | 5.6 ms |

The loaded rows include a second change. The transport took a write that was being held for its batch as lost, and
probed it three times, so each of a publish's 300 writes cost 8 datagrams instead of 2. Calls now say how long they
expect to be held. A bulk publish went from 1,504 datagrams to 650.

We had guessed that "least loaded, nearest first" would form groups by itself. It gave each peer about 20 neighbours.

Groups also help small networks: a search on 16 peers needs one peer of each of 4 groups. Their price is that a lost
peer's ranges are refilled from 3 sources rather than 20, and that they wear away: repairs and moves choose by load
alone, so after a day of churn the left column was the one to expect. Large networks now keep them ([teams](teams.md)).

The roster window mattered too. With 12 candidates the busiest peer got 18 ranges against a mean of 6.8, because a
window can hold just one peer of a region. With 48, 584 of 600 peers get 6 or 7.

The longest batch wait was 500 ms, and publishes among 1,000 peers took 8 s at p99. We cut it to 270 ms, which is what 540
peers had when their p99 was 2.0 s. No single interval could be right, and there are now [two](wide-writes.md).

## Load is asked for, not gossiped

Gossiping 60,000 changing loads would cost more than all other gossip. A peer averages its neighbours' heartbeat replies
and one random peer every 3 s, and asks 12 candidates directly when it needs one. The answer also proves that the
candidate is alive and gives its incarnation.

## How eager to be

A move is scored by the fall in the sum of fourth powers of both peers' shares, in bytes and in reads.

| version | what happened |
| --- | --- |
| move above 1.12 times the mean, at once | 32 peers decided 556 epochs during a 12 s preload, and copied 309 MB in the next 4 s. At 16 peers it was still 3 to 5 epochs a second after a minute. |
| above 1.2 for 6 s | At 64 peers the busiest had 1.3 times the mean, but the median peer still traded 5 to 25% of its postings every 8 s. A slow peer, which readers avoid, looked idle and kept being given ranges. |
| above 1.25 for 6 s, never leaving the receiver above 1.12 in either respect, then a rest | Kept. |

Two more wrong guesses:

- Splitting any range above 0.4 of the mean peer's load. Loads sampled before the founding were all zero, so every range
  looked heavy, and 7 peers split 16 ranges into 28. A range now splits for its bytes only after its holder has three
  times found no move worth making.
- Giving any hot range more holders. One with a list of 20 million postings was copied twice more, at 2 GB each, just
  before its word split. A range larger than the mean peer's data now gets none.

## Sending a wide write in waves

In a large network a publish goes to hundreds of peers, and sent at once it holds up the searches of every peer on the
machine. The writer now sends 16 parcels every 20 ms. We timed `db65530` (at once) and `e9caab6` (waves) in turn, three
times each, on a quiet 32-core machine: `bench/many_peers.py --peers 1920 --images-each 2`, with the pause after the
preload cut to 25 s and only the mixed phase run. Every answer was complete. Medians and ranges:

| | at once | in waves |
| --- | --- | --- |
| search p99, ms | 29.1 (24.5 to 30.4) | 17.9 (16.7 to 19.7) |
| search p99.9, ms | 67 (61 to 76) | 75 (64 to 95) |
| publish p50, s | 2.9 (2.8 to 3.1) | 3.3 (3.2 to 3.3) |
| publish p99, s | 4.6 (4.3 to 4.9) | 5.5 (5.0 to 7.4) |
| most private memory, MiB | 7 (7 to 9) | 24 (9 to 33) |

Waves take over a third off the search p99, and push the publish p99 past its target of 5 s. Search comes first. The two
commits also differ in how admission weighs its samples, which refused no search in these runs.
