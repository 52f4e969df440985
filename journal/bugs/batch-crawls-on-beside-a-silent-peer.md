# A batch crawled on while its peer was silent

**Found by** the tester of the web page, a model.

**How it showed.** With the peer paused, "Publishing 3 of 40…" went up by one each 15 s, while every file failed.

**Cause.** The batch went past any failure.

**Fix.** After a file that got no answer, the page asks the peer once more, and stops the batch if that fails too.

**Cost.** None.

**Test.** `test_a_batch_stops_when_its_peer_has_fallen_silent` in `tests/web/test_failed_writes.py`.
