# A peer whose disk fails is listed as full (no bug)

**Found by** reading, by a model, and dismissed by reading.

It is true: a store that cannot save reports no room, and `full` means no room. That is meant, since the network must treat both alike. The health says "full or cannot write", the peer's log says
"full or failing", and [monitoring](../../docs/monitoring.md) tells the operator to check a disk that has room for errors. Only the help text of `mosaic_peers_full` named one cause, and it now names both.

**Cost.** None. There is no new test.
