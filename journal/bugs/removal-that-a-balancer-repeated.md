# A removal that a balancer had repeated ended a later publish

**Found by** a tester of the clients, a model. nginx repeated a stalled `DELETE` at a second peer after 3 s. The picture was published again, and the first try then arrived within its limit.

**Cause.** The clients took any peer's answer as proof that no try was under way.

**Fix.** A peer says in `Mosaic-Took` how long it had a write. If a `DELETE` or `PUT` spent 0.9 s elsewhere, and had a limit for another peer, the command, Python and the page wait out that limit.

| other way | why not |
| --- | --- |
| Wait whenever another peer had a limit | Every write behind a balancer would take 12 s |
| Wait after any slow answer | So would each removal in a loaded or distant network |
| Make removals conditional on a version | A removal by name or id must also end publishes that it cannot see yet |

**Cost.** One header on each write's answer. Up to 12 s after such a delay. Peers of 0.5.0 send no header, so there the whole time counts.

That missed a repeat within 0.9 s, or of a `POST` or `PATCH`. Peers now [tell copies by an id](write-that-was-sent-twice.md).

**Tests.** `test_a_removal_that_a_balancer_has_repeated_overrides_nothing`, for the command, Python and the page.
