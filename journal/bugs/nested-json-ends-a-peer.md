# One request with deeply nested JSON ended a peer

**Found by** the reviewer of the code, a model. A draft of an order, nested 200,000 deep, gave SIGSEGV. One with 60,000 fields held the peer for 8 s.

**Cause.** As for [IIIF documents](nested-iiif-document-ends-the-command.md). `ordered_json` also searches its fields one by one.

**Fix.** Every route reads its JSON with `parse_json`.

**Cost.** One more pass over the body.

**Test.** `test_json_of_an_immodest_shape_is_refused`, which failed before.
