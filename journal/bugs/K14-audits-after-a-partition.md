# Audits were given up after a partition

**Found by** the [run on 12,000 peers](../two-hundred-machines.md#a-partition-of-a-tenth-heals-badly): 6 of 4,130 audits were given up after 30 s, five of them at machines that had been
cut off, and copies were still short 75 s after the heal.

**We took it for a hang, probably wrongly.** The trial keeps only the count of images that its check gave up on. The check repeats an audit until its patience ends, whether that was `busy`
or unanswered, so the count cannot tell the two apart. We read every wait of an audit (the record's read, the door, each holder, the search for a route), and each ends by the deadline.
A peer's thread could then also [wait for a stalled disk](stalled-disk-hangs-requests.md), but that would have hit the check's searches as well, which are twice as many.

**A cause that we could show.** An audit needs three holders, and looked for a newer route only if none answered. A peer whose route named two holders that had stayed and two that
were gone was therefore `busy` until gossip reached it, while its searches, which need one holder, were complete. Peers that had been cut off are the furthest behind. That fits the run, but its
reports are too few to prove it.

**Fix.** If only some holders answer, the peer asks one that did for its route. That costs one more round trip for each word with a silent or declining holder, in audits and in the census of words.

**Test.** `Audit.LearnsOfNewHoldersFromThoseThatStayed` stops gossip, and failed before the fix. The row `audited_partition` holds audits to their deadline through a cut and its heal.

**Not reproduced: the slow return of copies.** In that row, among 300 simulated peers on 30 machines 150 ms apart and before the fix, the longest audit took 10.0 s of its 10, and every range had four copies 14 s
after the heal. Gossip's backlog grows with the network, so this says little of 12,000 peers, and we changed nothing there.
