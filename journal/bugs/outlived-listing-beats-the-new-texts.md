# The next replacement brought back old texts, if the new listing had set all three

**Found by** the tester who checked records, a model.

**How it showed.** An edit outlived a replacement that gave a title, a link and rights. A later replacement that gave none then took the old image's unedited texts, in 24 of 45 races.

**Cause.** The link from the new listing to the one that it replaced counted only while it had inherited some text, and an edit that set the last one dropped it.
Without it the two were equals, and the lower id won. The fix of [edit-lost-to-two-replacements](edit-lost-to-two-replacements.md) left this case.

**Fix.** The link always counts, and stays through amendments.

**Cost.** An amended listing keeps its tombstones, about 170 bytes for each image that it replaced.

**Tests.** `OverlappingWrites.TheNextReplacementKeepsTheNewListingsTextsIfThoseAreAllItsOwn` and `test_texts_that_were_all_set_on_the_new_listing_survive_the_next_replacement`. Both failed before the fix.
