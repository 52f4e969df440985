# Searches without the token push its pictures out of the extractors' queue

**Open.** The shares for each client caused it. Before those, one client could hold both extractors.

**Found by** the tester of the security fixes, a model. Twenty searches from one address made 9 and 10 of 30 publishes `busy`.

**Cause.** `ExtractionQueue::least_wanted` takes the token for a client like any other.

**Not yet tried.** Refuse the token's pictures only if no other waits.

**Test.** None.
