# Joining from home

**The problem.** A volunteer had to look up the public address, forward a port, and give `--data`, `--listen` and `--advertise`. With the invite alone the peer refused to start.
[Knocks](strangers-must-reach-a-holder.md) already told whether strangers get through, so what was missing was the address and the port.

## The public address

| source | outcome |
| --- | --- |
| the router, by UPnP or NAT-PMP | Many routers say nothing, and one behind another tells a private address. Every server would also have to search its network for a router |
| the machine's own address, corrected when knocks fail | It needs no new message. But helpers would knock at 192.168.1.2 in their own networks, it takes two rounds of 1.5 s, and it works only once the port is open |
| **where a helper sees the request come from** | Chosen. It is one field of the knock's report, and one round trip if no knock is asked for |

The first two were ruled out by argument. Until it has the answer, the node runs behind its shut door, so that `mosaic status` can say who is silent. Then it starts again inside its process, which took 11 ms in one log.

## When the router is asked

Only when a packet has left with a private source and arrived with one that is not the machine's. So servers, offices on private addresses and local clusters send no discovery at all, and a test counts that in the kernel.

The first plan was to ask only after a failed knock. But after a power cut the old mapping lets the knock through, and then runs out within the hour, and for up to 30 s strangers would miss a holder. So each run asks once, and again after failed knocks, with pauses that double up to a minute.
The router's word is never taken for success. Only a knock is.

## Where the libraries run

| | |
| --- | --- |
| on a worker thread | miniupnpc blocks for seconds, cannot be cancelled within the 2 s of a stop, and parses XML from any device at home beside the peer's keys |
| a child for each request | A killed peer would leave its port open |
| **one child for as long as the mapping lasts** | Chosen. It renews by itself, and gives the port back when its socket ends, also after `kill -9`. If the router refuses, it exits. It is not confined, since it needs sockets |

NAT-PMP goes first, since a router without it mostly refuses at once, while a search for UPnP always waits out its 1.5 s.

## Two cases that doing it by hand had hidden

**Two volunteers in one home.** The router gives the second another port, and strangers reach both. But they call each other at the public address, which many routers do not lead back in, and each would take the other for dead.
A helper now reports if another peer answered the knock. Then the newcomer takes the other port only if it can call itself there.

**A laptop away from home.** A folder with seats starts without waiting for a knock, and gives them up only by handing over. Behind a hotel's router no reply reaches it, so it could do neither, and stayed `unavailable`.
Now a holder behind a router stands by as a client once knocks fail and its calls have had no reply for 8 s. It keeps its folder.

## Measured

Three servers and one home in network namespaces, with miniupnpd 2.3.1. Five tests shared two cores. These are the seconds from the log's first line to "ready", in five runs.

| router | ready as | s |
| --- | --- | --- |
| NAT-PMP | a holder | 0.12 to 0.25 |
| UPnP | a holder | 1.94 to 1.96 |
| neither | a client | 3.30 to 3.43 |

**What the tests taught.** Debian's `miniupnpd-nftables` has the program without a service. The tests give it an unreserved address to report, which nothing uses.
It granted an hour whatever its `max_lifetime`, so renewal is tested against six lines that grant two seconds. A Linux bridge that filters loops a packet back to its sender only in hairpin mode.

**Not tested.** A router from a shop, the renewal of UPnP's hour, and routers that grant only permanent mappings.
