# A replacement with `unless_removed` that loses a race was refused

**Found by** the tester of the record, a model.

**How it shows.** Two replacements of one name race, with new images and `unless_removed=true`. One gives a title, the other a URL. In 20 of 20 races one was `busy`, and its repeat was 404, though its image had never been listed.
With no texts and no delay, that hit 5 or 6 of 40 races. Without `unless_removed` both succeed. Exactly one image remains, and nothing that was acknowledged is lost.

**Cause.** The winner sees the loser's intent, and ends it with a tombstone. When the loser sends its listing, the first holder takes that tombstone for a removal.

**First fix.** A replacement that is refused so looks for a winner whose claim is later than its first. If it would have changed nothing in the result, it counts as having gone just before, as any loser may, and succeeds.
It must have had every listing refused, since the winner may not have seen a later one. It stores no listing, so it brings none back.

**Second fix,** for a loser that needs a turn. It cannot simply overlook the tombstone of its intent, which may have overwritten a true removal. So such a tombstone notes the `last_ending` beneath it, and the first holder checks that. A removal that arrives beneath it takes a new version. The loser is judged by that ending. This needs level 2, since earlier holders check neither.

A request that begins after the tombstone still counts as replaced, as the repeat of a `busy` one should.

**Cost.** Up to 23 bytes in such a tombstone, and 10 in a listing with `unless_removed`.

**Tests.** `OverlappingWrites.TwoReplacementsThatMayUndoNoRemovalBothSucceed` and `...BothAddTheirTexts`, and `test_two_with_new_images_and_unless_removed_both_succeed`.
