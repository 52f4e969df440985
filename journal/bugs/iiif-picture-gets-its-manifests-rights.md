# A IIIF picture in copyright was listed with its manifest's CC0

**Found by** the reviewer of the code, a model. The statement stood on the picture itself.

**Cause.** Only the canvas and the manifest were looked at.

**Fix.** The rights and the homepage come from the nearest level that has them. Several licences are all listed. A picture that two canvases give different rights fails. `requiredStatement` is still not published.

**Cost.** None.

**Test.** `test_the_rights_nearest_to_the_picture_count` and `test_a_picture_whose_rights_are_disputed_is_not_published`, which failed before.
