# An order, `leave` or `recover` could begin after its command had failed

**Found by** a reader of the manual, a model.

**How it showed.** A proxy answered 504 and passed the request on later, and the peer carried it out. The same went for `upgrade --now` and `words --import`.

**Cause.** Only writes to listings and notes had a `Mosaic-Not-After`. Peers always heeded it on these routes too.

**Fix.** The commands send it, and wait it out if they get no answer. It bounds the beginning only: a `leave` that has begun goes on.

**Not taken.** Sending `Mosaic-Try` too. Behind a proxy a peer compares that id in the network, so `recover` would have needed the ranges that it is to rebuild.

**Cost.** One more request, and a wait of up to 12 s after no answer.

**Test.** `tests/end_to_end/test_late_operations.py`.
