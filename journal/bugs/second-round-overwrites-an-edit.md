# A replacement that went round again overwrote an edit of its new listing

**Found by** the tester of the record, a model. While both images showed, a client corrected the title of both. All 8 corrections were acknowledged and lost.

**Cause.** Each try applied the whole request to the listing that it was handed, even if that stemmed from its own earlier try.

**Fix.** A job remembers the version of its saved try, and leaves the parts that were edited later, and the stored thumbnail. A try whose epoch ended may or may not be stored. If another write has since changed a part that it gives, the answer is `busy`.

**What remains,** by reading. A later try brings back its own listing after an overlapping removal. That counts as the removal having come first, though it reported the listing.

**Cost.** That `busy`, where two writes to one text overlap a change of epoch.

**Test.** `OverlappingWrites.AReplacementThatGoesRoundAgainKeepsTheEditsOfItsNewListing` and `StaleHolder.DiesWithAWriteThatIsThenNotMadeAgainOverALaterEdit` failed before.
