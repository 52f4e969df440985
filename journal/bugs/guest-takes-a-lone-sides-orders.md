# A guest kept the orders of a side that had recovered alone

**Found by** the tester of the operator's tools, a model, by reading, and shown on real peers in 3 of 3 runs.

**How it showed.** A guest's sponsor was cut off, ran `mosaic recover`, lifted one block and gave another. The guest restarted and joined the live network.
Its complete searches then showed the blocked image and hid the other, for good. Once it became a holder, those orders spread to the others.

**Cause.** A guest's key lasts for one run. Without a key it took orders from a peer of any lineage, since it needs a key even to be turned away, and a key is valid only beside its expulsions.
It saved them as its own lineage's. We had reasoned that a guest passes nothing on, and forgot that it answers searches and can become a holder.

**Fix.** Such orders are a loan. They are never saved, and the guest drops them as soon as a peer of its own lineage answers. After that it borrows none.

The tester of this fix, a model, found a way that it missed: a borrowed expulsion still marked the guest's folder as expelled for good.
A guest that is refused during a loan now waits 5 s for its own network, and then exits without that mark.
The same tester saw searches answered by borrowed orders for two round trips after the partition ended. A guest now answers `busy` during a loan.

| option | why it lost |
| --- | --- |
| Wait 5 s for a peer of its own lineage first | A guest is likely to be cut off together with its sponsor, and for longer. |
| Fetch the key into separate papers | The traffic keys belong to the papers, so more would have changed. |
| Save the loan if the guest follows that lineage | We wrote this first. A guest that was off during a recovery never follows it, and needs `--rejoin`. |

**Cost.** A copy of the ledger while the loan lasts. Nothing on the path of searches or publishes.

**Tests.** `GuestOfALoneSponsor` in `tests/members/sources_test.cpp`. All but `TakesItsOrdersByRejoining` failed before.
