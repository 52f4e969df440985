# Reaching a sponsor through others

## The problem

Only its sponsor can redeem an invite that runs out, and the invite named it by its address. So the newcomer exited after 30 s, told that a running peer does not answer, in two common cases:
the sponsor's provider had changed that address overnight, or both were behind one router that leads nothing back in.

## Options

| option | |
| --- | --- |
| Ask the invite's other peers for the sponsor's present address | It mends the move, but not the router |
| Put the sponsor's private address in the invite too | It mends the router, but every other newcomer would send to 192.168.1.2 in its own home |
| Let any holder redeem | The uses and the ticket's secret would have to be everywhere |
| **The other peers pass the request on** | Chosen. One rule mends both. The invite grows by the sponsor's id as a peer |

The first three were ruled out by argument.

The request and the welcome were already sealed under the ticket's secret, so a go-between reads neither, and a repeat costs no use. The newcomer takes the orders from the go-between, and checks their stewards against the welcome as before.
The sponsor is asked first, and one more peer each second, so an ordinary join sends nothing new. An empty reply from the old address no longer ends the attempt, since another peer may have it now.

Former members know the door key too. A peer therefore passes on only 8 requests of 128 bytes at a time, and only to peers of its directory. Those can keep its 8 places busy, and then only the direct way is left.

With real peers in network namespaces, both cases exited before. Now the newcomer joins, publishes and finds its picture, in 20 of 20 runs each.

## The advice

Behind a carrier's NAT, the advice was to forward a port, which cannot help. It now also gives the address that the router must show, and says what another one means.
We do not detect the case. Only a router with UPnP or NAT-PMP would tell its outer address, and a private second hop is also common on lines that do have a public address.
A peer that nobody answers is told that UDP may be blocked. A newcomer is told so only if no peer of its invite has answered.
