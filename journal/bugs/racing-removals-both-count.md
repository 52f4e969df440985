# Racing removals both counted the listing

**Found by** the tester of the record, a model. Two removals of one listing were both told `removed: 1`. Two publishers who removed an image's last listings were both told `other_listings: 1`. That happened in 15 to 19 of 20 races.

**Cause.** The counts came from a read before the tombstone took its version. So did `replaced`.

**Fix.** The reply to a saved write has a receipt, in which the first holder says what a tombstone ended and what is left. A [repeated delivery](refused-publish-took-effect.md) gets the same one. The read still counts where there is no receipt, as from 0.5.0, and where an earlier try may have been stored by a former first holder.

**Rejected on paper.** Refusing a tombstone whose counts are outdated. Other publishers' writes could then hold up a distant removal for ever.

**What remains.** Each listing is counted once, but the counts need not fit one order. A replacement that gives way counts nothing, and nobody counts a listing that was ended before it arrived.
If the epoch ends under a try, the remover goes by its read. That counted a listing twice in 2 of 1,560 simulated bursts with that fault. Storing the receipt would need the first holder to alter a write.

**Tried and undone.** After such a try, the remover looked whether its tombstone had been stored. The promise check's rolling upgrades then saw 7 lone removals count nothing. By reading, the first holder alone had the tombstone, and the read went to another.

**Cost.** The first holder reads the record once more for each tombstone.

**Tests.** `OverlappingWrites.TwoRemovalsCountAListingOnce`, `test_only_one_of_two_racing_removals_counts_the_listing`, and the [bursts](../bursts.md).
