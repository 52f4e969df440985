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

## What it uncovered

The door had been tuned on unconfirmed searches, and both rows of overload among twelve peers failed: [one](bugs/publishes-stay-refused-after-a-flood.md), [the other](bugs/confirmed-searches-swamp-full-lines.md).
Searches for [a crowd of copies](bugs/crowd-takes-a-confirmed-search-too-long.md) ran out of time over long paths.

A retired word still keeps its list for some seconds to spare a second far clock. A search that finds a copy now waits longer than that for the record anyway.
Peers of a network without regions still poll the keepers, for nothing.
