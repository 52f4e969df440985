# A removed thumbnail of 0.4.0 came back as another publisher's

**Found by** the tester of upkeep, a model, when its sender published the image again after the upgrade.

**Cause.** That thumbnail's sender is told from the listings beside it. The new listing overwrote the last sign of the sender, so the other publisher seemed the only one left.

**Fix.** A publish must delete a shared thumbnail that no listing shows, and the first holder sends it back until it does. Also, a publisher whose listings are all older than the thumbnail cannot
have sent it, which mends most records in which this has happened already.

**Rejected.** Counting every other publisher as a possible sender would let anyone's publish hide, and then delete, a thumbnail that is rightly shown.

**Cost.** One more try, once for such an image.

**Test.** `Amendments.AReleasedThumbnailThatWasRemovedDoesNotPassToAnotherPublisher`, which failed before.
