# A peer that left dropped the requests that it had taken

**Found by** the tester of plain use, a model, with searches that waited for the extractor.

**Cause.** The process ended as soon as the answer to `leave` was sent.

**Fix.** Before that answer, the peer tells new requests that it has left, with `busy`, and waits up to a minute for those that it has. One that is still being uploaded is cut off.

**Cost.** `leave` may answer up to a minute later.

**Test.** `test_a_peer_that_leaves_answers_the_requests_that_it_has_taken`, which failed before.
