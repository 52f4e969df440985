# Confirming searches again

## The problem

[Proofs](reads-without-confirmations.md) spared a search its confirmations, on the assumption that one of four machines had a running clock.
Testers broke that with [one suspended host](bugs/frozen-host-returns-removed-images.md), and with [a frozen region](bugs/frozen-region-vouches-for-itself.md) that had true labels.
Promises 2 and 3 must hold whichever clocks stand still. Lookups may rest on clocks only where no single host, site or region can supply the proof.

## Options

Only the last was built. The figures of the first are those of the earlier entry's prototype.

| option | why, or why not |
| --- | --- |
| Confirm everything, and delete proofs and keepers | The simplest. But across regions each round waits for a far voter: a median of 351 ms. |
| Confirm only records | It frees both promises, but one host could still hide copies in a complete answer. |
| Count machines under a millisecond apart as one clock | A guess about hosts, which fails for a site and under load. |
| Without labels, need most of the machines | A host with seven of twelve supplies that, while the other five can have four of a range's seven votes. |
| Without labels, need all machines | The asker must know of them all, and [one that has missed a join](bugs/rumours-lower-the-quorum-of-clocks.md) does not. It would mostly help benchmarks, which have many peers on few machines. |
| **Confirm records always, and lookups unless four machines of two named regions prove them** | Chosen. |

The quorum no longer depends on what the asker knows, so a rumour can only cause a confirmation. `RecentQuorum` and the rule for gone machines were deleted, with their six mutations.
A peer without a label counts for no region, since it may share a host with one that has a label.

## Records beside proven lookups

A message is answered whole. The query's own record would have made its holder's lookups wait for a far voter, and then the candidates' records again. So records travel in messages of their own while a proof takes leases.
Their times teach nothing about the holder, and they get the asker's own time to confirm on top of their patience.
We first missed the place that shortens all waits once a lookup is late. That cost 2.0 hedges a search in place of 0.5, and 164 datagrams in place of 138.

## Cost

`f5658c8b` and `7a26a994` ran in turn on 32 quiet cores, three times each. Every search was complete. The later build has all the fixes after 0.5.0, which were not timed apart.
Its third run waited 81 s for its host's processors, and the others 4 to 28 s.

| | 0.5.0 | confirmed |
| --- | --- | --- |
| `bench/many_peers.py --peers 1440 --seconds 24`: search p50, ms | 6.2, 5.9, 6.0 | 10.0, 10.0, 12.9 |
| search p99, ms | 11.3, 10.2, 11.0 | 26.1, 27.0, 45.3 |
| a peer's second: CPU, ms | 4.48, 4.22, 4.37 | 8.86, 8.67, 9.43 |
| its datagrams | 45, 47, 47 | 99, 98, 101 |
| publish p99, s | 1.71, 1.76, 1.71 | 1.74, 1.74, 1.74 |
| `bench/regions.py`: search p50, ms | 151 | 209 |
| search p99, ms | 153 | 213, 225, 213 |
| a search's CPU, ms | 6.6, 7.0, 6.9 | 8.5, 8.6, 8.2 |
| its datagrams | 94, 93, 94 | 123, 122, 122 |

So a network without region labels is back at about the cost of 96fc6b6. 3,000 peers have not run with it.

## What it uncovered

The door had been tuned on unconfirmed searches, and both rows of overload among twelve peers failed: [one](bugs/publishes-stay-refused-after-a-flood.md), [the other](bugs/confirmed-searches-swamp-full-lines.md).
Searches for [a crowd of copies](bugs/crowd-takes-a-confirmed-search-too-long.md) ran out of time over long paths.

A retired word still keeps its list for some seconds to spare a second far clock. A search that finds a copy now waits longer than that for the record anyway.
Peers of a network without regions still poll the keepers, for nothing.
