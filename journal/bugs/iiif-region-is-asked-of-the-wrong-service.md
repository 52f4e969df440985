# A IIIF region was asked of a service that has no images

**Found by** the tester of the sync's fixes, a model. The picture failed with 404. No release had this.

**Cause.** The picture's first service was used.

**Fix.** The first whose type, profile or context names the Image API is preferred.

**Cost.** None.

**Test.** `test_only_the_part_that_a_canvas_shows_is_published` has another service first, and failed with it before.
