# Repeating a replacement swapped in a text that nobody had edited

**Found by** the tester who checked records, a model. The fix of [edit-lost-to-two-replacements](edit-lost-to-two-replacements.md) brought it; it was never released.

**How it showed.** A name had two listings. An edit of one's link outlived their replacement, and repeating that replaced the other's title by this one's, in 40 of 40 races.

**Cause.** Nothing told which of a listing's texts an edit had set, so all that the new listing had inherited were taken again.

**Fix.** A listing notes the version at which each text, and its withdrawal, was last set. Only what was set after the replacement's tombstone is taken over. That also ends one of the tester's
leads: an old withdrawal overrode `thumbnail=true` on the new listing.

Another lead was that `replaces=` with only the new listing dropped the link to the one that had outlived it. The tombstone is now carried on.

**What is left.** Writes to two records cannot be ordered. So a withdrawal by the edit wins over `thumbnail=true` on the new listing. After a `replaces=` in between, the edited text wins
even over one that was set on the listing which that ended.

**Cost.** 35 bytes in a listing that has been amended.

**Tests.** `OverlappingWrites.ARepeatedReplacementTakesOverOnlyWhatWasEdited` and `.AListingThatOutlivedItsReplacementStaysTheOlderThoughItIsSparedOnce`. Both failed before the fix. `tests/system/test_listings.py` has the case on real peers.

**Outcome.** An acknowledged replacement now [takes over the edit itself](../judging-tombstones.md). What is left needs one that ended `busy`.
