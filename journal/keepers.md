# A common scale of time with no central server

## The problem

[A proof](reads-without-confirmations.md) compares a holder's lease with the time that other machines state. Those have never met the holder, so they need a common scale.
We found no design without a keeper of it. Repliers are almost never the holder's neighbours, and calendars would need a further assumption.

The prototype had one keeper, the first holder of key 0, which every peer polled through up to two relays. Safety never rested on it, since its clock may stand still like any other. Cost did.
A model of its tree among 60,000 peers, written to find holes in the design, gave:

| with one keeper | |
| --- | --- |
| calm | The keeper gets 24 polls a second. |
| it dies or moves | up to 3.7 times the datagrams, for 10 to 12 s |
| its line is 250 ms slower | 3.3 times, for good |
| regions have no labels | 2.3 times |
| one upper relay keeps the old keeper | 98% of searches are repeated. |

Among 16 real peers, the prototype's searches had the waits of confirmed reads for 8 s after its keeper died. Machines that are half busy would saturate at those rates, and late polls could keep them so.
So one peer decided what everyone's searches cost.

## What we chose

| choice | why |
| --- | --- |
| two keepers, of which either proves a lease | A new keeper's scale is usable after 7 s, and the other covers that time. |
| they hold keys a quarter of the ring apart, and come from opposite ends of the order of regions and machines | One machine or region seldom takes both. The directory names them, so there is no election. |
| one poll reads both | Polls stay at one datagram of a peer's second. A slow keeper holds up the other's reading for 0.5 s at most. |
| a peer polls the nearest of its group's four relays, and another after a miss | Round trips choose, so labels need not be set. |
| a relay says how long it kept the poll and the reading | Otherwise its waits would widen every peer's doubt. |
| a relay tells its peers when to poll next | It may pass on only a reading that it asked for after the poll came. Polls that come together share one. |
| the asker takes the quorum with the earliest times | A peer that is unsure of the time, or has another keeper, then costs nothing. |

We did not measure these apart.

## Result

`read_proofs --peers 3000 --machines 51 SPELL` runs the whole DHT in the simulator, in three regions and with both levels of relays. A spell has 1,000 searches in 20 s, and each row is one run.
That is a fifth of the full load's searches and no publishes, so upkeep weighs more than it would.

| spell | datagrams in a peer's second | in the worst 2 s | search p99, ms | searches that waited for voters |
| --- | --- | --- | --- | --- |
| `calm` | 12.41 | 13.15 | 150.1 | 0 |
| `kill_keeper` | 12.81 | 14.24 | 150.1 | 0 |
| `slow_keeper`, by 250 ms | 12.48 | 13.59 | 150.1 | 0 |
| `move_keeper` | 12.89 | 14.63 | 150.1 | 0 |

The limit was a fifth more datagrams and twice the p99. Computing takes no time in the simulator, so the waits show round trips and no queues.

## Not built

Polls could ride in a team's heartbeats, which would save about 0.75 datagrams of a peer's 46. But a reading must be asked for after the poll came, so it would return a beat later,
and each peer's doubt would grow by a second of a lease's three.
