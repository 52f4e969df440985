# Publishes through a fault

Some or all of the code behind this entry was [left out](left-out-after-0.5.0.md).

## The problem

[The trial's first step](trial-step-a.md) needs 99.9% of publishes acknowledged while three machines of 25 are cut off and one is lost. It had 99.62%, and we blamed the door and the processors.

## What a trace showed

The summary now gives each failure's reason. For one run we also logged every wait at the door, record, share and late write, and read 40 peers' counters every 2 s.
That was `f5658c8b`, with 3,000 peers on 32 cores and one disk, under `perf`. Of 51 failures in the faulty half, 48 were refusals and 3 missed their deadline.

| second | what happens | cores busy | median queue, ms | syncs in a peer's second | median time for the record; for the postings, s |
| --- | --- | --- | --- | --- | --- |
| 80 | calm | 37% | 0 | 2.4 | 0.004; 1.0 |
| -6 | the searches have begun | 87% | 0.4 | 0.9 | 4.1; 6.2 |
| 110 | 5 s into the cut | 83% | 0.3 | 2.3 | 1.8; 3.6 |
| 142 | the holders return | 81% | 0.3 | 2.6 | 1.2; 2.3 |
| 172 | the lost machine is replaced | 91% | 0.6 | 1.3 | 3.1; 6.1 |

- **Publishes wait for the disk, and no pressure tells of it.** We infer that from seconds for a record, beside queues of under a millisecond and syncs that grow fewer. We timed no single sync.
  In a later run the disk's flushes fell from 1,750 a second to 530 in the cut.
- **So hubs were gone round just when that cost most.** In 2 s of the cut, 14,288 parcels went directly, each of which asks a team for a sync.
- **Hurry was on by mistake.** After a narrow write has waited out an epoch, a peer's next writes skip all gathering. Among 3,000 peers such a publish is 250 parcels, and those came to 5,236 in 2 s.
- **About half of the refusals had waited 3 s**, some with no pressure when they came. The others came early, at a pressure of 0.4 to 1.6.

## What we chose

| rule | why |
| --- | --- |
| A peer that has been asked for at most about three publishes in 10 s bears three more steps of pressure | A fault's burst stays below that. A flood loses the allowance within a second or two, and a lasting overload climbs past it |
| A hub gets 4 s, and more while its first holders keep answering | It then finds a dead holder's successor once, for all its senders |
| A sender waits up to 8 s if over a third of its hubs are late | That is its only sign of slow disks |
| A silent hub's share goes to the first reserve, if 6 s are left | All its senders meet there again |
| With less time, a hub is asked for a sign of life after 0.3 s | Nine of ten late publishes had waited 2 s for a dead hub, after 4 to 6 s for their record. It now costs 0.9 s |
| No publish skips the hubs, for hurry or for a near deadline | In one jam, those near their deadline sent 28,278 parcels in 2 s |
| A store puts its review off, for up to about 30 s, while a sync has lately taken over 100 ms | At the first searches the disk took 548 MB a second, and then 3,000 discards. We put that down to checkpoints and merges |

Each has a test that fails without it, except the hub's wait for holders that keep answering and the near deadline. **We did not measure them apart on real peers**, since a run takes the whole computer.
The [whole runs](trial-step-a.md#later-runs) also have other changes.

| `mosaic-stress --peers 360`, one seed | `f5658c8b` | with these rules and the shared votes |
| --- | --- | --- |
| `partition_tenth`: publishes within 5 s | 92.3% | 95.0% |
| `stutter_90`: the same; their p99 | 100%; 2.44 s | 100%; 2.30 s |
| calm p99 | 1.58 s | 1.70 s |
| `publish_flood`: share of the peak | 52 to 108% on four seeds of an earlier build | 88%; 73% before the last small changes |

## Not kept

**Flushing an idle log after 20 s, not 2.** We took the jam at the start of the load for 3,000 peers that flush in the pause after the preload. With the change, the jam was as bad, and began with the first lookups.
Three of the store's tests also rely on the earlier flush.

## What is left

- **The calm p99 of 1.76 s is the door's.** A second publish at a peer waits 0.7 s for the first, since [a flood](pressure.md) cannot be told from chance. In a calm, 1.9% of publishes did,
  while the postings' own p99 was 1.22 s. That fits the rise from 1.26 to 1.74 s among 1,440 peers. Letting two begin would mend it, and double what a sudden flood begins. We did not try it again.
- Peers that started together rewrite their address books within the same 4 s, for example 256 s after the start. One such wave met the lost machine's replacement.
- A network that is short of processors for good still serves almost no publishes. Nothing here addresses that.

## A late failure of `TwelvePeers.TenTimesWhatTheLinesCarry`

With all these rules, service was back after 5.61 s in that test, where 5 are allowed. It had first returned after 1 s, and a search failed again 3 s after the overload. We did not trace why.

| seconds until service is back | the test's seed | seven others |
| --- | --- | --- |
| all the rules | 5.61 | 0.78 to 1.09 |
| without the door's allowance for a few publishes | 0.81 | 0.88 to 1.05 |
| without putting off the store's upkeep | 0.90 | 0.79 to 1.11 |
| **no allowance while the peer's own queue is over 75 ms** | 1.10 | 0.80 to 1.16 |

We kept the last, since it narrows the allowance to the short bursts that it was made for. **It is not shown to be the cure.** Each variant draws the run anew, and the relapse came once in these 32.
Applied to all networks, it made `Teams.TenTimesWhatTheLinesCarry` fail. So it holds only below 96 peers, and large networks keep the door that the trial ran.
