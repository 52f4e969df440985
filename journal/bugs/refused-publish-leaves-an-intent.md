# A publish that was refused with 413 changed the catalogue

**Found by** the tester of listings, a model. A later removal of that name answered 200 in place of 404, and recorded a removal.

**Cause.** A named publish saved its intent before the first holder had judged the listing.

**Fix.** The request for a version carries the label, and the first holder refuses it there if the listing has no room. That takes no further message.

**Rejected on paper.** A mark that cancels the intent. All publishes of one image and name share that entry, so the mark could hide one that was `busy`, or one whose own intent is still on its way.

**Cost.** The label travels once more, and the first holder reads the record once more.

**Second fix.** A replacement does not know yet what it will take over. So its first probe asks for room for the longest texts. If that is refused, it reads the texts, and asks again. Only an image within 5 KiB of the limit costs those three reads.

**What remains.** The intent is still left if another write takes the room between the two steps. `Amendments.NorDoesOneThatLosesTheLastRoomToAnother` expects that failure.

**Test.** `Amendments.ARefusedPublishOfTheLargestImageChangesNothing`, whose last line failed before. `test_a_replacement_that_has_no_room_for_the_old_texts_leaves_nothing_to_remove` shows the second.
