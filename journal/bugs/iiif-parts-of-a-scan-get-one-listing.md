# IIIF canvases that showed parts of one scan got one listing, of all of it

**Found by** the reviewer of the code, a model. A photograph that the manifest cropped away was published under another's title.

**Cause.** A `SpecificResource` was reduced to its source.

**Fix.** A rectangle is fetched from the picture's image service. Any other part, or one without a service, is a problem. Canvases that show the very same picture still share the first one's title.

**Cost.** Such canvases get new listings under their parts' addresses. It takes `--delete` to end that of the whole scan.

**Test.** `test_only_the_part_that_a_canvas_shows_is_published`, which failed before.
