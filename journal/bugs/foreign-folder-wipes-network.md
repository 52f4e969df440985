# A folder with another past was taken for a later one

**Found by** the tester of the operator's tools, a model. One peer joined a healthy network on a folder from another network, and within 20 s all
four peers had deleted every record. The same cause lay behind [a lone `recover`](recover-at-returning-peer-wipes-network.md) and
[two](restore-then-later-peer-returns.md) [bugs](restore-newer-vocabulary.md) of restores.

**Cause.** Configurations, routes and retired words were believed wherever they came from, if only their number was higher. A holder that a
higher epoch does not name deletes its copy.

**Fix.** Each folder notes its [lineage](../../docs/formats/replication.md#lineage), and every datagram carries a digest of it. The check is made once, in
`Channel::receive`, so it covers all three kinds of news and any later one. Peers that differ exchange statements instead, and one that is merely behind catches up.

A refused peer says why. It exits only if three confirmed peers that it called refuse it, and it has met nobody of its own lineage for 5 s. With less,
a sound peer that starts before its fellows could be ended by one stranger at an address that it remembers.

**Rejected.**

- A hash of the secret as the id of older folders. It would let in an older foreign folder whose `membership.json` had been written again, which is how the
  bug showed. Such a folder now has no lineage, and takes one only from a peer whose id its own notes or routes name.
- Believing any confirmed peer. A running peer of a former network could then capture the empty folders of a new founding with the same secret.

**Not covered.** A folder's store is what has the lineage. An older client's folder has no ids to go by, and counts as empty, as does a folder of which only the
store was deleted: their `vocabulary` file is believed. Two older networks with one secret are kept apart only once one has restarted on this version.

**Cost.** Datagrams are version 4, and 4 bytes longer. The store has one more note. Two peers need up to two more round trips after a lineage has changed.

**A bug on the way.** `Crashes.AFillEndsAlthoughOneOfItsSourcesCannotBeReached` failed once the random draws had shifted. Its broken path got one peer reported gone five
times, which passed for a mass outage and put the repair off for over a minute. Each peer now counts once.

**Tests.** `tests/dht/replication/lineage_test.cpp`, and the mutations of `tests/mutations/lineage.toml`. I saw the tests fail with the check in `Channel::receive` taken out.
