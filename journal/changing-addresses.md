# A holder whose address changes

**The problem.** A holder is answered at the address that it advertises, and not where its packets come from. That is what
keeps an unreachable peer from counting as a copy. So when a provider gave a home a new address, the holder there heard
nothing until someone restarted it with the new one.

| option | why not |
| --- | --- |
| look the `--advertise` name up again | It helps only those who keep a name, and waits for their updater and for caches |
| have replies go to a packet's source | Behind a router that gives each destination its own port, such a peer would seem reachable, and no third peer could call it |
| take the source address that others report | A machine may send from another address than it listens on, and a neighbour at home reports a private one. A passing fault would then move the peer to where nobody finds it |
| change the address of the running peer | The address is part of its identity in every configuration and route. A restart already handles all that, and is tested under faults |

These were ruled out by argument, and not built.

**Chosen.** After about 2 s in which nothing arrives, the peer opens a second socket and asks, as a client, up to four peers
from its saved addresses. Each pings the host that it sees, on the advertised port, and answers with that host only if the
same run of the peer replies. The peer checks once more that its old address is dead, and restarts inside its process.
It never moves from a public address to a private one. If the address that it listens on has itself left the machine, it
first restarts on all addresses. While nothing helps, the pause doubles up to 30 s.

**Measured** from the logs of one run of `test_home_peers.py`, with four peers in network namespaces on a busy machine.
The times are from the change to "ready" and are rough, since the test does not log the change itself.

| change | took about |
| --- | --- |
| the router's address | 6 s |
| the machine's own address, which takes both steps | 9 s |
| a start with an address that is out of date | 3 s |

**A wrong guess.** The test first took 30 to 94 s, and I suspected the pauses. In fact the holder was still serving. The test's
neighbours had the old address in their ARP caches and kept delivering to it, for up to 40 s, some longer than others. The
test now flushes them. It also showed a limit: a peer that still hears anyone at its old address does not move.

**Replies from the right address.** A socket on 0.0.0.0 leaves the source to the kernel, which takes the machine's first
address, and a client's router drops a reply from any but the one it asked. Sending everything from the advertised address
fails behind a forwarding router, where that is no address of the machine. So the socket remembers for each sender where
its last packet arrived. A socket on one address skips this.

**Later.** Answering at the advertised address turned out [not to keep out](strangers-must-reach-a-holder.md) every unreachable peer. The
question of this page became part of the knock that does. A helper now tries the old address and the one that it sees side by side,
which replaces the last check of the old one, and a peer that still hears somebody moves too.
