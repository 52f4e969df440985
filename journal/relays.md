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
| searches complete | 0 of 41 | 28 of 28, in a median of 144 ms. A second run had 36 of 36 |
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
On real peers, the search after killing or pausing the relay took 514 to 532 ms, in three tries each over UDP, IPv6 and TCP. All were complete.

While nobody at all answers, the client keeps its datagrams back. If it fell back to direct calls, the end of each dropout would flood the router. It goes direct only once some peer has answered and no relay has given a seat.

## Only IPv6, or only TCP

Before, such a newcomer was not ready after 30 s, and was told to check that the others run. Now it is a client after 6.2 s over IPv6, and 6.7 s over TCP. A running holder whose UDP was blocked was one after 15 s, and a holder again 0.8 s after the block ended. Over TCP, with round trips of about 30 ms, 15 of 15 searches were complete in a median of 132 ms.

The relay's protocol knows nothing of either way. Beneath it, a relay gives each such caller an IPv4 address from an unused block, and a client keeps calling the relay by its IPv4 address.
So joining, keys and seats all work as they are, and only members get any further than the relay itself.

| choice | instead of | why |
| --- | --- | --- |
| IPv6 only between a client and its relay | addresses of either family everywhere | An address is 6 bytes in every frame, fact and configuration, and holders on IPv6 alone could not be reached by half of the others |
| TCP with a length before each datagram, at the peer's port number | a WebSocket on port 443 | A peer has no right to that port and no certificate, and without TLS and a proxy a WebSocket passes no firewall that plain TCP does not. So networks that let out only the web's ports are not served |
| the ways are tried after 1 and 1.5 s of silence | all at once | A client with UDP would open connections for nothing, and might settle on a worse way |

An invite that was made before its peers had IPv6 cannot help, since nothing else tells a newcomer their addresses. NAT64 is not tried.

## A holder that its router cannot bear

Others open the flows, so no relay helps, and no rule can know the table's size beforehand. Barring every holder behind a router would lose most volunteers, and measuring the table means filling it.
So this is the one place where **the household loses connections first**. A holder tells a full table from a bad line by calling its neighbours from a new port and from its own at once: only a full table loses the first and not the second.

| 120 real peers that search 20 times a second, a table of 40, one run each | new flows that the household loses |
| --- | --- |
| before | 30 of 35 in 70 s, and the advice never names the cause |
| it leaves once that is proven | 74 of 75 in 150 s. Its copies went within a second, but to confirm its departure it needed new flows |
| it waits only until its copies have gone | 63 of 65 in 130 s. It stood by 30 s after the table filled, but all 120 peers kept probing it as they do the dead |
| **and from 96 peers on, nobody probes a peer that has left** | 25 and 20 of 65 in two runs of 130 s, and none after the first 68 and 54 s |

The aim was that the household loses nothing, and it is missed. In both of the last runs 99.8% of the others' searches were complete, against 100% before; we did not trace those few.
With a large table the holder stayed, and 2,532 of 2,533 were.

We first spared leavers in networks of any size. The expected failure of [a crawling leave](bugs/leave-crawls-beside-a-second-slow-machine.md) then stopped showing, which looked like a cure.
But it had shown in only 1 of 40 seeds, so only the draws had changed. A small network's probes cannot fill a real table, and now stay as they were.

## The rules in 0.7.0

### Without UDP over IPv4

A client that gets no answer for a second also tries UDP over IPv6, and then TCP over IPv4, at the relay's port number. It keeps to the first that works, and tries the better ones again twice a minute.
A peer that would hold copies becomes such a client within about 15 s, says why, and is a holder again once strangers reach it.

Its invite must name a relay that it can reach, and `mosaic invite` names up to three, with their IPv6 addresses. With only IPv6 it needs one of those at every start.
No proxy is used, and a firewall that lets out only some TCP ports must let out the relay's.

### What it costs a client

Each round of a search takes one more near round trip. At most four searches and eight publishes run at once, and further ones get `busy`.
The quota carries 4 to 10 searches a second, or 18 publishes. For more, as behind a data centre's router, give `--no-relay`.

A client asks three relays, of different [areas](learned-regions.md#the-rules-in-070) if it can, and takes the first that answers. It gives others that chance again after 10 s, and later every 10 minutes.
If nothing comes back for half a second, it takes another and sends the unanswered datagrams again. A relay's death so delays searches by under a second.

### What it costs a relay's owner

| | bound |
| --- | --- |
| clients | 64, and 8 from one address. Each takes a UDP port, and up to 256 KiB while it is over its quota |
| traffic | 2 MiB a second out and as much in, of which one client gets half at most. That counts within a `--max-upload` that you give, and otherwise comes on top of the default |
| an idle client | about four datagrams, or 750 bytes, a second |
| callers over TCP or IPv6 | 128, and 16 from one address. Those without a key of the network make room first |
| no client | a listening TCP socket, and a UDP socket at the machine's first public IPv6 address |

Only a member gets a seat, and an expelled one loses it within 30 s. Datagrams pass only between a client and the addresses of the network's listed peers.
A relay may send them from any UDP port, so its firewall must let the replies in. To serve everybody, it also lets in TCP, and UDP over IPv6, at the peer's port.

`mosaic_relay_clients` and `mosaic_relay_bytes_total` show its use. `mosaic_relay_over_quota_total` and `mosaic_relay_unlisted_total` count the datagrams that it dropped.
