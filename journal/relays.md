# Relays

**The problem.** A search calls 35 peers among 120, and 150 at full size. Each is a flow in the household's router for 30 s or more, and some routers hold 1,024.
With a table scaled down to 40 and one search a second among 120 real peers, no search was complete, and the household lost every new connection. The health said `healthy`.

Simulated figures are of single runs of `relay_tests`, with 24 to 48 whole peers and round trips of 20 ms within a continent and 160 ms between them.

## When to relay

| design | outcome |
| --- | --- |
| once losses show a full table | The first sign is that the household has lost its connections, and the flows that did it stay for 30 s. Each return to direct calls would repeat that. Until it is noticed, it is the "before" below |
| the first 16 addresses directly, and the rest through a relay | An idle client would need no seat. But the first search after a pause waits for one, every region has two distances, which hedges take for lateness, and a client without UDP needs the other mode anyway |
| every client behind a router, always | A club of five would pay a hop and depend on a quota for nothing |
| **the same, in a network of over 16 peers** | Chosen. It is decided before the first search, from the directory and the machine's own address. All paths grow by the same hop, so nothing above the port had to learn of relays |

Only the last was built. The price is that a client behind a large router pays too, since nothing tells it the table's size without filling it. `--no-relay` is for that one.

| 120 real peers, a table of 40, one run each | before | after |
| --- | --- | --- |
| searches complete | 0 of 41 | 28 of 28, in a median of 144 ms |
| new flows that the household loses | 15 of 15 | 0 of 15 |
| the router's flows at rest | 23 | 5 |

| among three continents | direct | relayed |
| --- | --- | --- |
| median and p99 of a search | 162 and 163 ms | 184 and 185 ms |
| hedges in 100 searches | 0 | 0 |
| area that the client learns | its continent's | its continent's |
| most flows at once, among 48 peers | 48 | 4 |

## How replies find their client

Replies could come to the relay's own port, and be told apart by the receiver's incarnation, which is in the clear. That needs no socket. But peers key much by the sender's address:
who listens there, gossip's links, and the door's reports. A client would pass for its relay. With **a port for each client** the relay is one more router, which they all know how to meet.
One line had to change: a callee sent a long call's reply to where the call had begun, and now sends it to where it was last heard from.

Only a holder with a public address of its own relays. Behind a router, one client's 4,500 flows would fill another household's table. Relays say so in their fact, since a client that asked at random among mostly home holders would spend the flows that it wants to save.

## The quota

A search takes 66 to 250 kB in these networks, so the quota matters sooner than we had guessed. Searches complete in a second, among 48 peers:

| over the quota | a client's share | 5 asked | 10 | 50 |
| --- | --- | --- | --- | --- |
| datagrams are dropped | 0.5 MiB/s | 5 | 0.4 | 0.2 |
| requests wait at the relay, and replies pass on credit | 0.5 | 4.5 | 2.9 | 1.1 |
| and the client limits its own upload to 128 KiB/s | 0.5 | 4.2 | 3.7 | 0.5 |
| **instead, it runs four searches at once** | 0.5 | 5 | 3.7 | 3.5 |
| the same, as it is now | 1 | 5 | 7.8 | 9.1 |

We had expected the door to treat the queue as a thin line and shed. It sheds too late: by then every search is past its deadline, and what passes is wasted. Three quarters of the bytes are replies, which an upload limit does not pace.

## Noticing a dead relay

Pings would add steady traffic, and miss a relay that answers but passes nothing on. So the client judges by what comes back: three sends and half a second without a datagram.
It keeps those sends, and repeats them through the next relay, so that the retry account is not asked for a whole volley. With two searches a second none failed, and the slowest took 630 to 804 ms in three deaths, against 99 ms.
The slowest publish took 2.1 s against 0.35 s, since the dead relay was a holder too.

While nobody at all answers, the client keeps its datagrams back. If it fell back to direct calls, the end of each dropout would flood the router. It goes direct only once some peer has answered and no relay has given a seat.
