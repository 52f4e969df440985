# Python and the page left a blocked image out of a report of copies

**Found by** the tester of the clients, a model, on real peers.

**How it showed.** `copies()` yielded nothing for a blocked image that had a copy. `mosaic copies` called its report partial. The page had the same code.

**Cause.** Both took `not_found` to mean that the image had just been removed.

**Fix.** They ask whether the publisher still lists it, as the command does, and then call its answer partial.

**Cost.** One request for each such image.

**Test.** `test_a_blocked_image_is_named_and_the_others_are_searched` and `test_the_report_of_copies_is_partial_beside_a_blocked_picture`.
