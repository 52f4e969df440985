# On a crowded image, saved thumbnails were 404

**Found by** the tester of the record, a model. Eleven of one publisher's twelve thumbnails could not be had by name, and the default was not the oldest.

**Cause.** The holder chose from a sample with one listing of each publisher.

**Fix.** It goes through the publishers by seniority, reads the listings of those that have a wanted thumbnail, and passes over all who came after the oldest that it has found.

**Cost.** On a crowded image, a look at each thumbnail's entry until one has bytes.

**Test.** `CrowdedImages.EveryThumbnailIsFoundByItsNameAndTheOldestByDefault` failed before.
