# A sound peer refused a search while the network's one large machine lost datagrams

**Open.** Found by `mosaic-simulate --uneven`, at seed 499 of the build at 3b9c3ba, in 1 of 229 new seeds. The machine with 11 of 16 peers lost 46% of its datagrams. 13 s later a sound peer on
another machine answered a search `busy` at once, though publishes passed. Nothing was lost or wrong.

The refusal took no time, so the peer's own admission probably turned it away, taking that machine's many late neighbours for congestion. That was not traced, and no fix was tried.
