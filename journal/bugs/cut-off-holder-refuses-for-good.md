# A cut-off peer answered 413 by its outdated copy

**Found by** the tester of the record, a model. Ten seconds after all the listings had been removed elsewhere, the cut-off first holder still said "remove some first".

**Cause.** First holders judge writes without a lease. The same trust lay behind the 404 of `seen` and the 400 for a shared key.

**Fix.** `ListingWriter::meet` reads the record, with confirmation, before it gives a final failure. If the read disagrees, it tries again until the deadline.

**Rejected on paper.** Confirming every objection would slow each edit, which meets one. A flag that asks the first holder to confirm would be ignored by holders of 0.5.0.

**Cost.** One read for each such 4xx, and nothing for a write that succeeds.

**Test.** `StaleHolder.RefusesNoPublishForGood` failed before.
