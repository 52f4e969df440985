# A IIIF manifest without its canvases passed for an empty one

**Found by** the tester of the clients, a model. One manifest of a collection was served as a stub. `--delete` removed its listings, with exit code 0.

**Cause.** Every missing list counted as an empty one.

**Fix.** A collection, canvas, page or annotation without its contents is a problem, and so is a manifest without a canvas. An empty list still means an empty collection or a blank page.

**Cost.** IIIF lets a blank canvas leave its list out. That cannot be told from a stub, so it now fails too, and stops `--delete`.

**Test.** `test_a_document_without_its_contents_is_not_taken_for_empty`, which failed before. An older test required the wrong behaviour of a collection, and now gives it an empty list.
