# The first copy of a write that was sent twice undid a later write

**Found by** testers of the clients, both models. A [balancer](removal-that-a-balancer-repeated.md) can repeat a write too quickly for the client to notice. Firefox repeated the page's `DELETE` when its connection broke. The first copy then arrived within its limit, and ended a later publish.

**Cause.** Only the client guessed at repeats, from the time that the answer took.

**Fix.** Each try has a random `Mosaic-Try`. A peer carries out only the first copy. If the request may have passed a balancer, the first holder of the id's hash says which that is. Any other copy, or one that gets no word in 6 s, is answered `busy` with `Mosaic-Repeated`, and the client waits out its limit.

| other way | why not |
| --- | --- |
| Tell copies by their bytes | A program may repeat a `busy` write with the same limit |
| Store the id in the record | A removal by name has no one record, and entries never expire |
| Send a limit for one peer only | Behind n peers, a picture would be sent n times |
| Ask the first holder for every write | One more round trip and range for all, for a fault that needs a balancer |

Its tester, a model, found a gap. A peer without a network answered `busy` before anybody had noted the id, and the client tried again under a new one. So behind a proxy every `busy` has `Mosaic-Repeated`, unless the id was noted. Such a client waits 12 s where it waited one. `test_a_busy_peer_that_has_not_noted_a_try_says_so` shows it.
The fix also made an outage read as "another copy may be under way". Silence now gets the usual advice to look for peers that are down.

**What remains.** The memory lasts for two minutes, and goes with the first holder. A balancer that sets no `X-Forwarded-For` is not noticed until the client has met two of its peers.

**Cost.** About 100 bytes for each write, for at most 65,536. One more round trip behind a proxy, and for a client that has seen its peer restart.

**Test.** `test_a_write_that_a_proxy_has_repeated_at_once_overrides_nothing`.

**Expected to fail.** `test_a_write_that_an_unannounced_balancer_has_repeated_overrides_nothing`.
