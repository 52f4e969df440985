# K1 in the clients: a write that was given up ran late

**Found by** the tester of the clients, a model.

**How it showed.** A removal and a publish waited at a paused peer, and later overrode what the user had done elsewhere.

**Cause.** A late request is byte for byte a fresh one. A peer can drop it if its client has closed, but a proxy or a frozen machine delays
that too.

**Fix.** The commands, Python and the page send each write with a limit in the peer's own clock, which every answer carries. If a write gets
no answer from the peer, they report that only once the limit has passed. The page's "Stop" answers at once, and its next write waits
instead.

**Rejected.** Using the request's timeout as its limit makes a command wait a minute after its peer has died. A limit that allows for the
slowest line makes Python wait for minutes after a large picture. So the limit starts short, and grows if a write was `busy` past it.

**Cost.** A failure without an answer is reported up to 12 s later, and a second more for each megabyte. One small request precedes a write
if there was no answer for 30 s.

**Test.** `tests/end_to_end/test_lost_answers.py` and `tests/web/test_failed_writes.py`:
`test_a_write_that_a_proxy_passes_on_late_overrides_nothing`. It failed before the fix.
