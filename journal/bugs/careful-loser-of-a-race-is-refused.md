# A replacement with `unless_removed` that loses a race is refused (open)

**Found by** the tester of the record, a model.

**How it shows.** Two replacements of one name race, with new images and `unless_removed=true`. One gives a title, the other a URL. In 20 of 20 races one was `busy`, and its repeat was 404, though its image had never been listed.
Without `unless_removed` both succeed. Exactly one image remains, and nothing that was acknowledged is lost.

**Cause**, by reading. The winner sees the loser's intent, and ends it with a tombstone. The loser has a text to add, so it takes a turn of its own. The first holder then takes that tombstone for a removal.

**Weighed and not tried.** The loser could ask the first holder to overlook the tombstone of its own intent. But that entry overwrites any lower one of the same listing, so it may hide a real removal, or another client's listing that was
replaced. The loser would bring that back, which is what `unless_removed` is there to prevent. A sound fix needs the record to remember what each tombstone ended, which changes its format.

**Cost.** None, since nothing was changed.

**Test.** `test_two_with_new_images_and_unless_removed_both_succeed`, an expected failure.
