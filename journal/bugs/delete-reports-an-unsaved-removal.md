# `--delete` reported a removal that only one holder had

Version 0.5.0 has it too.

**Found by** the tester of the core, a model, on real peers.

**How it showed.** A record's first holder could not reach the other three. `publish --delete` was stopped while its removal waited. Given again at once, it printed `removed` and exited with 0, in 3 of 3 runs.
Searches still found the picture, and it stayed listed when that holder died.

**Cause.** A first holder shows a write before the others have it. The sync took the ending in the record for the end of the job, though the catalogue still had the listing.

**Fix.** If the listing's note says that a sync had begun to end it, the removal is sent again, on the condition that the ending is still the one that was read.

**What remains,** by reading. The sync still believes an unsaved ending that `mosaic remove` or a stopped rename has left. We kept the fix to the case in which the request is a plain repeat, since a new tombstone changes the ending's version.

**Cost.** One request for such a listing.

**Test.** `test_a_removal_that_was_never_acknowledged_is_sent_again`, whose proxy keeps the catalogue behind the record.
