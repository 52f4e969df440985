# Strangers must reach a holder

**The problem.** Replies went to a holder's advertised address, and we took any reply for proof that it could be reached there. But an
ordinary router keeps the port of an outgoing packet, and lets the answer in. A volunteer who gave `--advertise` and forwarded nothing
joined and held ranges. Its team reached it, since it called them every second. Nobody else did.

A client behind another router published and searched 30 images, with routers of nftables in network namespaces. Each row is one run.

| public + home peers | ranges of each home peer | published | searches marked partial | health |
| --- | --- | --- | --- | --- |
| 4 + 2, before | 8 | 30 | 0 | healthy |
| 4 + 4, before | 6 | 14 | 30 | healthy |
| 8 + 4, before | 8 | 15 | 30 | healthy |
| 4 + 4, now | 0 | 30 | 0 | healthy, and `degraded` with advice at home |
| 4 + 4 with forwarded ports, now | 6 | 30 | 0 | healthy |

## The test

A helper **knocks** at the advertised address from a port that it has just opened.

| option | outcome |
| --- | --- |
| a call from a third peer's usual port | In a small network the peer has called them all |
| asking for the knock from the peer's own port | Some routers then let in every port of the helper's host. And behind a router that picks new ports the report never arrives, which looks like a partition |
| **asking from a side port** | Chosen. The report arrives whatever the router does, so a failed knock differs from silence |
| counting the calls of clients that fail | A peer would be judged by the lines of others, and a quiet network would learn nothing |

Up to four helpers on different hosts are asked, and most of those that report decide. Any single success seemed enough at first, but a neighbour
behind the same firewall always succeeds, and a peer would then come and go with the luck of the draw. A sound peer asks one helper every 30 s.

## Before the proof

| option | why not |
| --- | --- |
| join, and leave if the knock fails | Peers that start before the founder are dealt ranges at once, and a network of three can spare none |
| start as a client, and restart once proven | Every join fetches the directory twice and drops its HTTP connections |
| a flag in the directory that placement obeys | Every count of peers and machines would need to know it |
| **keep the node off its port** | Chosen. The DHT needs no new state |

A folder that has a seat starts at once, since after a power cut the others may need its vote. So does a founder, whom joiners must reach
anyway. Knocks pass at a shut port and between lineages, so waiting peers can test each other. A wiped peer whose invite names only dead
ones used to join by being called, so it now asks its callers for the knock. Loopback has no routers, and is not tested.

A peer that fails works as a client on another port, and sends nothing from its own. It starts again as a holder when a knock gets through.

## When the forwarding ends

Routers keep the exchanges that are under way, so the team notices nothing. The knocks must fail for 30 s and six rounds in a row, in each
of which the port took other datagrams and had no queue. A partition gives no reports, and an overload or a dead port spoils the round.
The peer then hands over as `leave` does, so even a wrong verdict loses no data. If it cannot be spared it serves on, and every
peer's health leaves it out of the count of copies.

**Limits.** A router that lets in all ports of a host that was called is caught before the first join. If its forwarding ends later,
it is caught only in a network large enough that the peer has not lately called most hosts. And peers that are all behind one firewall are
strangers enough for each other.

## When 60,000 start together

A joiner knows only its invite's contacts, and asks two to four of them. `mosaic cluster --hosts` gave every peer the first seven hosts, the founder among them. By arithmetic each would have had 17,000 to 34,000 knocks to make within a minute,
and a joiner whose knocks fail twice restarts as a client. Now only a machine's first peer gets those. The others get the seven hosts before their own, which is about 500 knocks for each, and they reach the founder through the first peer.
This was found by reading, and has not run at that size.
