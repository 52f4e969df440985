# A search in two round trips

## The problem

A search needs two rounds: lookups, and then the candidates' records. 96fc6b6 often took three or four, and a collage up to nine round trips. Each step waited for the verdicts of the one before:

- **Probes**, the two records that are tried because many copies keep each other from standing out, were read only after the candidates.
- So were weak candidates, once the likely one had proved no copy, and the wider lookups behind a few copies.
- A picture's further views waited for the picture itself.
- Among many copies, each verdict could call for one more record, which took up to two dozen round trips.

On loopback a round costs under a millisecond, so no benchmark showed it. `bench/regions.py` now adds the distances.

## What we chose

**The second round has everything that the verdicts may well call for.** It leaves when the last lookup is answered, or in a large network when only stragglers are left. Views share both rounds and one
[proof](reads-without-confirmations.md). In the prototype, among 120 peers 20 to 30 ms apart, sending likely records and probes together alone took the p50 from 75 to 59 ms, and the p99 from 108-113 to 63-82.

Guessing costs bytes, since a record is 17 datagrams. Among 360 peers the probes had taken a search from 140 datagrams and 71 kB to 174 and 111. Most probed images only share a texture with the query.
So a probe carries 14 of the query's codes, which fit one datagram, and the holder sends the body only if it has a quarter of them. An image whose own hits are telling is read whole at once.

One hard edit in sixty still took a third round, because its best candidate looked sure and proved no copy. That decides a p99, so the two best weak candidates are now read beside any that has fewer than 3 votes, not 0.7.

Further rounds follow only what verdicts reveal. Guesses never build on guesses, or a texture could set off a chain of reads.

## Below two rounds

These are estimates. We built none.

| idea | gain | cost |
| --- | --- | --- |
| records travel with hits | one round trip | 21 kB for each posting, or 6 MB an image. Removals must wait for every posting. |
| holders forward clear hits to the record's holder | half a round trip, for easy copies | Duplicate reads. Hard copies need all votes, so the p99 stays. |
| cached records | bytes | The listing must still be read. |
| two holders in each region | hedges stay near | Half as much disk and write traffic again. |

Across regions none would help, since both rounds hide behind the far clock's round trip.
