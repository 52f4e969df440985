# Listings that are brought back past a publisher's room count as another's

**Open.**

**Found by** the tester of recovery, a model, on real peers.

**How it showed.** `restore --bring-back` gave one image 30 listings with long texts, more than its publisher's 96 KiB. `/mine` showed 19. Removing the image ended all 30, but answered `removed` 19 and `other_listings` 11.

**Cause.** A merge does not check the room, and `describe_own` and `Remover::remove_from` rely on a publisher's listings fitting one answer.

**Not yet tried.** Count a publisher's own listings at the holder and page `/mine`, or refuse to bring back past the room.

**Test.** `test_listings_that_are_brought_back_past_the_room_are_all_shown_as_ones_own` is expected to fail.
