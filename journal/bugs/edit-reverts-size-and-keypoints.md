# An edit of a title undid a correction of the size and keypoints

**Found by** the tester of listings, a model, in 17 of 20 races.

**Cause.** An edit publishes the stored body again, and the first holder took that for the publisher's own correction. A publish of bare descriptors did the same,
once it had adopted the stored keypoints.

**Fix.** Such a listing has `keeps_geometry`, and the first holder answers any difference with the geometry that it has now. That costs one more try, in the race alone.

**Test.** `OverlappingWrites.NeitherAnEditNorBareDescriptorsUndoACorrectionOfTheSize`, which failed before.
