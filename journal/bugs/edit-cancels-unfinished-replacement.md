# An edit of the new listing cancelled an unfinished replacement

**Found by** the testers of listings and of the record, both models. After a replacement that was `busy`, or whose coordinator crashed, a `PATCH` of the new listing left both images for good.

**Cause.** The tombstones that a holder was to send lived only in the listing, which the edit overwrote.

**Fix.** Until a listing is done, the first holder hands its tombstones to whoever overwrites it, also in an exact repeat. That writer carries them in its own listing,
and sends them before it answers. A listing still carries at most 256, so they do not pile up.

**Rejected on paper.** Sending them before overwriting would end the old image while the new one may be at one holder alone.

**Cost.** An edit within 2 s of a replacement sends its tombstones again.

**What remains.** If the new listing is removed before anyone has finished the replacement, the old image stays.

**Test.** `OverlappingWrites.AReplacementIsFinishedThoughItsListingIsWrittenAgain`, which failed before.
