# The Python client took "no such route" for "removed" or "none"

**Found by** the tester of inputs, a model, on real peers. With the public port as its URL, or one that ends in `/v1`, `publish(unless_removed=True)` raised `Removed` for new pictures. With the second, `thumbnail()` returned `None` for an image that has one.

**Cause.** An unknown route has the code `not_found`, as a missing image has.

**Fix.** Its answer also has `unknown_route`, for which the client raises `bad_request`. A code of its own would have broken programs that follow the released manual. Peers of 0.5.0 lack the field.

**Cost.** None.

**Test.** `test_a_mistaken_url_is_not_taken_for_a_removal`.
