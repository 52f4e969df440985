# Searches that the public port answered `busy` were in no metric

**Found by** the tester who reviewed the code, a model, on real peers.

**How it showed.** A visitor sent 200 searches, and about 170 got 503. `mosaic_http_requests_total` counted none, so the alert `MosaicBusy` could not fire.

**Cause.** Answers were counted in `Api::answer`, and the limits on visitors and on uploads refuse before that.

**Fix.** The server tells the service of each `busy` that it gives after reading a request's head, on both ports. So does the limit of 16 searches for all visitors. They are in no histogram, since their last byte may never be read.

**Still open.** A connection that is refused has no route to be counted under. An answer that the limit on answers being sent turns into 503 is counted as 200.

**Test.** `test_the_metrics_count_the_searches_that_visitors_are_refused`.

**Cost.** One visitor who floods the port can now raise `MosaicBusy`.
