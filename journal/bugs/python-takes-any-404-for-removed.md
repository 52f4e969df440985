# The Python client takes "no such route" for "removed" or "none"

**Open.**

**Found by** the tester of inputs, a model, on real peers.

**How it showed.** With the public port as its URL, or one that ends in `/v1`, `publish(unless_removed=True)` raised `Removed` for new pictures. With the second, `thumbnail()` returned `None` for an image that has one.

**Cause.** An unknown route has the code `not_found`, as a missing image has, and the client looks only at that code.

**Not yet tried.** Give an unknown route a code or field of its own.

**Test.** `test_a_mistaken_url_is_not_taken_for_a_removal` is expected to fail.
