# A paused peer carried out abandoned writes over later ones

**Found by** [the promise check](../promise-check.md), as its finding 2. We then wrote that no server can prevent it, and weakened the guarantee and the check. The testers of the
record and of the clients, both models, showed that a late removal also deletes a later publish.

**Cause.** A write's time began when the peer read it, and nothing looked whether the client was still there.

**Fix.** A write's place in the order is fixed by the versions that it takes or finds. After that, and before it sends anything under them, it asks whether it is still awaited,
on every try. If so, whatever begins after the client gives up gets a higher version, however late the write arrives. Looking only when the request is read would miss a pause in the middle.

A write is no longer awaited once its connection is closed or half closed, or its `Mosaic-Not-After` has passed. That limit is in the peer's own clock, which every answer gives,
so no calendar matters. The time that a request lay in the socket also counts against its deadline. A `leave`, `recover` or import that was given up does not begin.

**What no peer can do.** A late request is byte for byte a fresh one. So a client that sends no limit is not covered if its close is delayed too, as behind a proxy. A limit does not help on a
machine whose clock stands still while it is frozen.

To see that, take two runs. In both, a client publishes an image through one peer, and a removal then arrives from the proxy and stays connected. In the first run the removal was sent before the
publish and given up, and the proxy held it. In the second it was sent after the publish, and is awaited. Every peer sees the same bytes at the same times, so the network acts alike, but it must drop one and
carry out the other. Only something from the client tells them apart. Requiring that would refuse every `curl` command of the manual.
`test_a_plain_write_that_a_proxy_passes_on_late_overrides_nothing` is the first run, and is expected to fail.

We weighed these for requests that show a proxy, by `X-Forwarded-For` or `Via`. None helps behind a tunnel, or behind nginx with its defaults, which show nothing.

| way | why not |
| --- | --- |
| Refuse them without a limit | It breaks every program that writes through a proxy as the released manual allows |
| Redirect with 307 to a URL that has a limit | `curl` without `-L` then exits with 0, and has saved nothing. And the peer does not know when the client will give up, so the second request can be late within that limit |
| Answer `busy`, and take a repeat as a sign of life | A client that tried twice and gave up leaves the same two requests |
| Send an interim answer, and wait for the close | A proxy that held the request can hold the close as long |

**Cost.** A few `poll` calls for each write, and a header of 35 to 45 bytes on each answer. A client that half closes before the answer, as `nc` may, gets `busy`.

**Tests.** `AbandonedWrites.*` hold up each kind of write at every step; the mutations are `abandoned-publish-sent` and `abandoned-removal-sent`. `tests/http/test_guarded_writes.py` pauses a real peer.
The promise check again counts a write as over once its client hangs up, and now abandons removals too. With four pauses, it fails on the programs from before the fix.

**Expected to fail.** `test_a_plain_write_that_a_proxy_passes_on_late_overrides_nothing`, and for the frozen machine `test_a_thawed_peer_drops_a_write_whose_limit_has_passed`.
