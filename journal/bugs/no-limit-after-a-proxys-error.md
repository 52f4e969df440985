# A write had no limit after a proxy's own error

**Found by** the tester of the clients, a model.

**How it showed.** The first answer that a Python client got was a proxy's 502 or 503. Its removal then carried no `Mosaic-Not-After`, and failed at once on a 504. Passed on late, it deleted a later publish that had been acknowledged.

**Cause.** Any answer counted as a fresh reading of the peer's clock, even one without a clock, so the client did not ask for one. The commands and the web page had the same mistake.

**Fix.** In all three, only an answer with a clock counts. For the commands, so does a peer's successful answer to the request for its clock.

**Failed attempt.** Without that exception, a command asked a peer without clocks again before each try of a write, and never got past one that is busy for two requests of three. `test_busy_is_tried_again_for_as_long_as_asked` showed it.

**Tests.** `test_a_late_write_overrides_nothing_after_a_proxys_own_error` in `tests/end_to_end/test_lost_answers.py`, and `test_a_proxys_own_answer_does_not_pass_for_a_reading_of_the_clock` in `tests/web/test_failed_writes.py`. All four cases failed before the fix.

**Cost.** Where no answer has a clock, as from an older peer, each write of Python or the page is preceded by a `GET /v1/token`.
