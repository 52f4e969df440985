# After backing out of a replacement, the old listing lost its thumbnail

**Found by** the tester of the record, a model. A first holder could receive but not send for about 8 s. Once its line was mended, 4 to 10 of 12 renewed listings had no thumbnail.

**Cause.** That holder alone had the tombstone, and its finisher emptied the thumbnail. The renewal raised only the listing, so the empty thumbnail won when the holders evened out.

**Fix.** The finisher saves the tombstones at every holder before it empties anything or stores a fence. It then reads the record again.

**Rejected on paper.** Sending the thumbnail with the renewal, which full stores would refuse.

**Second fix.** The deposed holder may also alone have a `busy` write that changes the thumbnail. So a renewal in a later epoch than its listing's saves the thumbnail again, in a write of its own. It gives that a fifth of its time, and goes on without it if stores are full. `StaleHolder.TakesNoThumbnailFromARenewedListingByAWriteThatOnlyItHas` shows it.

**Cost.** One more small write for each clean-up, in the background.

**Test.** `StaleHolder.CleansUpNothingAfterATombstoneThatOnlyItHas` failed before.
