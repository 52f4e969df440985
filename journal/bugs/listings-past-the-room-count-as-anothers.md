# Listings that were brought back past a publisher's room counted as another's

**Found by** the tester of recovery, a model, on real peers.

**How it showed.** `restore --bring-back` gave one image 30 listings with long texts, more than its publisher's 96 KiB. `/mine` showed 19. Removing the image ended all 30, but answered `removed` 19 and `other_listings` 11.

**Cause.** A merge does not check the room, and `describe_own` and `Remover::remove_from` rely on a publisher's listings fitting one answer.

**Fix.** The holder counts the publisher's listings that its answer leaves out, and `/mine` reads them in further pages. Refusing to merge past the room would have dropped listings of a hand-in.

**Cost.** One more read for each 96 KiB past the room.

**Test.** `test_listings_that_are_brought_back_past_the_room_are_all_shown_as_ones_own`.
