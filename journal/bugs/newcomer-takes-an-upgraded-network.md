# After an upgrade, a newcomer could make itself the only steward

**Found by** the author of the stewards, who left it as a step in the changelog. A tester, a model, showed it on real peers. A newcomer with the old invite hid all 40 of the founder's images, and expelled the founder.

**Cause.** The root key signs the first order, and derives from the standing invite. Any holder signed one, and every peer took the first that it heard.

**Fix.** Only the founder's peer, or one with `--first-steward`, takes a first order. Other peers believe one only from a peer of their invite, from most peers, or by that option. See [the options](../safe-orders.md).

**Cost.** If the founder's folder is gone, most operators must name the steward. Whoever runs most peers of a network without stewards can still take it, and a peer of version 0.5.0 still believes anyone.

**Tests.** `FirstStewards.*`.
