# A replacement with `unless_removed` that loses a race is refused (partly open)

**Found by** the tester of the record, a model.

**How it shows.** Two replacements of one name race, with new images and `unless_removed=true`. One gives a title, the other a URL. In 20 of 20 races one was `busy`, and its repeat was 404, though its image had never been listed.
With no texts and no delay, that hit 5 or 6 of 40 races. Without `unless_removed` both succeed. Exactly one image remains, and nothing that was acknowledged is lost.

**Cause.** The winner sees the loser's intent, and ends it with a tombstone. When the loser sends its listing, the first holder takes that tombstone for a removal.

**Fix, in part.** A replacement that is refused so looks for a winner whose claim is later than its first. If it would have changed nothing in the result, it counts as having gone just before, as any loser may, and succeeds.
It must have had every listing refused, since the winner may not have seen a later one. It stores no listing, so it brings none back.

**What remains.** A loser with a text or thumbnail to add needs a turn of its own, and is still refused.

**Weighed and not tried.** The loser could ask the first holder to overlook the tombstone of its own intent. But that entry overwrites any lower one of the same listing, so it may hide a real removal, or another client's listing that was
replaced. The loser would bring that back, which is what `unless_removed` is there to prevent. A sound fix needs the record to remember what each tombstone ended, which changes its format.

**Cost.** Such a refusal takes two more reads, and waits up to 3 s for a winner to finish.

**Tests.** `OverlappingWrites.TwoReplacementsThatMayUndoNoRemovalBothSucceed` and `test_two_with_unless_removed_and_no_texts_both_succeed`. `test_two_with_new_images_and_unless_removed_both_succeed` is an expected failure.
