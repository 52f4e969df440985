# A replacement that was dead on arrival still ended the old image

**Found by** a tester of the record, a model. The new image was removed while its replacement ran, which was then `busy`. The user backed out, saw the old image listed, and lost it later.

**Cause.** The new listing arrived beneath the removal, and its coordinator sent the old image's tombstone all the same. Backing out disarms only what a live listing carries.

**Fix.** The first holder refuses a listing with tombstones that would lie beneath another entry, unless that is a listing which carries them too, or has a later claim. The replacement takes a new version, and counts as the later write. The objection is `sealed`, which coordinators of 0.5.0 meet too.

**Cost.** Another try in that race. A first holder of 0.5.0 still has the bug.

**Test.** `OverlappingWrites.AReplacementEndsNothingForAListingThatWasNeverLive`.
