# A second replacement lost an edit that had outlived the first

**Found by** a tester of the fixes, a model. A `PATCH` overlapped a replacement, both were answered 200, and both listings stayed, as the manual says. Repeating the replacement
then ended the old listing and its edit: 27 and 25 of 60 staggered tries. A replacement by a third image could lose it too. Our [first fix](replacement-loses-acknowledged-edit.md) had looked at one replacement only.

**Cause.** The new listing had taken over the texts from before the edit, and nothing told them from texts that its publisher had set. Its own texts win, and between two other listings the id broke the tie.

**Fix.** A listing notes which texts it only `inherited`, until a write sets them. If one of its tombstones lies between a live listing's origin and its version, that listing was edited
after it was read. The next replacement then takes the inherited texts from it again, which gives what the edit and then the replacement would have given.

**Rejected on paper.**

| idea | why not |
| --- | --- |
| The old listing's texts win if its version is above the tombstone | That loses texts that were set on the new listing. It also mistakes an image that was published anew for an edit. |
| A seal refuses every later edit | A replacement that failed would block the listing's edits for good. |
| The replacement reads the old listing again at its end | One more round trip for all, and a crash before it leaves the same state. |

**Cost.** No further round trip. `Statement`, `Objection` and `OwnState` have the new field `inherited`, and `OwnState` has `origin`. A stored listing without `inherited` counts all its texts as its own.
A listing with inherited texts keeps its tombstones through amendments, so a holder that finishes one of those may send them again, which ends nothing newer.

**What remains**, by reading. A text that was set on both listings keeps the new one's value. If several images were replaced at once, an edit that empties a text is not taken over,
since the text may have come from another of them.

**Tests.** `OverlappingWrites.TheNextReplacementKeepsAnEditThatOutlivedTheFirst` and `.ARepeatedReplacementKeepsTheEditsOfBothListings` try every overlap, and both failed with `catch_up` turned off.
`.ARepeatedReplacementKeepsItsTextsIfTheOldImageWasPublishedAnew` guards against the first rejected idea. `tests/system/test_unfinished_replacements.py` races real peers.

**Outcome.** No edit outlives an acknowledged replacement any more, since that [must hit](../judging-tombstones.md). What remains needs one that ended `busy`.
