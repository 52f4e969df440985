# Blocking any publisher changed or hid the thumbnails of unrelated images

**Found by** the tester of membership, a model. After the block of a key that had published nothing, 9 of 20 images showed a later publisher's thumbnail, and 2 none.

**Cause.** With any block in force, the asking peer tried the publishers in the order of their tags, and gave up after eight.

**Fix.** The holder chooses as usual, and says whose thumbnail it gives. If that publisher is blocked, it is asked again to pass over it. A holder of 0.5.0 does not say, so it is still asked for each publisher, now without a limit.

**Cost.** One more read for each blocked publisher whose older thumbnail has yet to be erased.

**Test.** `CrowdedImages.TheDefaultThumbnailIsTheOldestThatIsNotBlocked` failed before.
