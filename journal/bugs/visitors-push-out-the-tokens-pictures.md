# Searches without the token pushed its pictures out of the extractors' queue

The shares for each client caused it. Before those, one client could hold both extractors.

**Found by** the tester of the security fixes, a model. Twenty searches from one address made 9 and 10 of 30 publishes `busy`.

**Cause.** `ExtractionQueue::least_wanted` took the token for a client like any other.

**Fix.** A picture with the token is refused only if the token's own pictures pass the bounds. That rule alone would let a publisher with 32 waiting pictures shut out every search by picture. So one picture without the token may wait beyond the bounds, and it gets the next free extractor.

**Test.** `ExtractionQueue.TheTokensPicturesKeepTheirRoomAndOneOtherWaitsBesideThem`.

**Cost.** The queue may hold one picture more. Beside a publisher that fills it, all others share that one place.
