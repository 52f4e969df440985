# Write to all, read from any one

## The problem

A search touches about a hundred ranges, so its p99 is one lookup's p99.99. At 3% churn an hour and 10 s to notice a
death, 2.5% of 300-lookup searches meet a dead peer. The promises also want three synced copies at the acknowledgement,
and no stale answer ever.

## Options

| option | why not, or why |
| --- | --- |
| Raft or majority quorums of 3 | It acknowledges at 2 copies and stops after 2 crashes. Reads go to a leader or a majority, so they cannot be hedged. Not built. |
| A library DHT (OpenDHT 2.4) | 300 gets took 438 ms and 1.9 s of CPU on 32 local nodes, and values expire. |
| All holders sync, any holder reads under a lease, and a larger group decides who the holders are | Chosen. A dead holder stalls writes, which may wait 5 s, and never searches. |

The starting design's Monte Carlo figures for 60,000 peers set the sizes, and we kept them:

| question | result |
| --- | --- |
| ranges lost a year, repairing at 4 MB/s | 11 with 3 copies, 0.005 with 4 |
| ranges that lose their voters' majority a year | 1 with 5 voters, 0.0002 with 7 |
| search p99 with 1% slow peers and 0.1% loss | 1.2 s unhedged, 85 ms with one hedge, 18 ms through all four holders |

## What we changed

**One kind of data.** Postings, records, listings, catalogues and word plans are all entries with a key, a name and a
version. The DHT then needs one ordered scan from the store for all of its repair, and a configuration holds nothing
about words.

**The first holder as a serializer.** All writes pass through it anyway, for batching. Because its store holds
whatever can ever be acknowledged in an earlier epoch, a check there followed by a write is a compare-and-set. That one
primitive replaced plans in the configuration ([handover](handover.md)) and posting generations.

**Digests on demand.** Kept digests would make every write look up its predecessor. Computing them from a scan costs
only repairs, and a restart checks every checksum on the way. A peer that missed 20 of 2,020 values of 1 KB receives
under 25 KB.

**A survey before each proposal.** It binds nobody, and it gathers in one round trip who is dead by a majority's word,
who has restarted, who has filled and who is leaving. The next configuration is then a pure function (`Draft`).

**A holder that hands over resigns.** The starting design had it wait out its lease. Giving the lease up and saying so
in the proposal lets the voters accept at once: a move of a small range is three epochs in about 10 simulated ms.

**No new epoch while a holder is late.** Learning of an epoch counts as a fresh promise to all its holders. Two holders
that die together have promises that end up to 1 s apart, so dropping the first alone would have stalled writes for
about 6 s in all. With the wait, the slowest publish took 4.15 s when two of 32 peers were killed.

**A stalled peer blames nobody.** If its own heartbeat was late by a second, silence counts from its waking. Otherwise
a busy machine's peers evict each other.

**A holder that cannot receive counts as silent.** Its heartbeats would otherwise keep its lease promises alive while
it stalls every write. It says so itself, in a flag.

## Holes that we found in the starting rules

- *"A wiped peer answers for the member formerly at its address"* lets strangers at reused addresses form a recovery
  quorum for a long-absent peer's ancient epoch, and then fill the range from three empty disks. A quorum may now
  include at most two such stand-ins, or one of three voters. Found by reading.
- A stand-in that is also recruited in its own right leaves a seat that nobody can answer for, and the next power cut
  strands the range. The simulator found it twice: first for a dead member (1 seed of 60), and after that fix for one
  not yet known to be dead (1 of 1,000).
- *"Listed peers delete nothing"* is not enough for the reader: by the time it asks, a newer history may have let the
  source delete. The request names the history, and the source refuses any other.
- *"Fill from 3 disks of each set"* strands a range whose data is in plain sight: two holders are dropped during a
  partition, and then the other two die. We first wrote it down as a limit, at 1 seed in 2,700, until it turned up among
  the fixed seeds. Three disks are needed only because two may be old, and a peer that has neither restarted nor met
  damage since it was listed cannot be. One such peer now suffices.
- *"`leave` gives up its seats by an epoch before it exits"* had two gaps, each 1 seed in about 4,000. The leaver could be
  the only one to know of that epoch, and it could be named by a proposal that was still waiting out a lease. Either left
  a small network with a dead voter just before a restart. It now waits for a majority to have the epoch on disk. Fixed
  waits only narrowed the second gap, and [consent](leaving.md) closed it.
- A network id does not stop a second founding from answering "nothing found". The right to found is instead deleted
  from disk at the first start.

## Wrong guesses

- We kept a dead, irreplaceable voter's seat for 10 minutes, thinking it added safety. It only ever cost availability:
  with 4 peers, one death and then one ordinary restart stopped the network. It is now 30 s.
- The simulated clock stood still within a callback, so `due() <= now` held there and never on a real clock. Real peers
  spun at 100% and no fill finished, while every simulated test passed. Simulated clocks now advance between readings.
