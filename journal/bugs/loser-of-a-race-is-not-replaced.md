# The loser of two racing replacements did not count as replaced

**Found by** a tester of the fixes, a model. [The fix for racing replacements](racing-replacements-are-busy.md) had caused it.

**How it showed.** Two replacements of one name overlapped, and both were answered 200. `removed=true` left out the loser's image, and `unless_removed=true` brought it back, in 7 or 8 of 30 races.

**Cause.** A loser that needs no turn wrote nothing. The winner ends the intents that it has seen, and the loser's came later.

**Fix.** Before it answers, such a loser saves a tombstone of version 1 in its image's record and in the catalogue. Any entry that is there already outranks it, and so does any that comes later.

**Rejected.** A tombstone just after the loser's own version, as the winner would have written. A slow loser can take that version after a third replacement, of the same image, has taken its own.
The tombstone would end that listing while it ends the winner's, and the name would have no image.

**Cost.** Two more saved writes for such a loser, and a clean-up of its empty record. Its intent stays open until the name's next replacement or removal, as before.

**Tests.** `test_the_loser_of_a_race_stays_replaced` and `Replacements.ALoserWhoseIntentCameLateCountsAsReplaced`. The second failed without the fix. The mutation is `loser-leaves-no-tombstone`.
