# A server's limit on the rate failed half of its URLs in every sync

**Found by** the tester of the clients, a model, on real peers. The server was nginx, with five requests a second.

**Cause.** Six requests slept the same whole seconds, woke together, and used up their three tries on each other.

**Fix.** A 429 costs no try if the server has served another URL since the last. That ends, since the URLs do.

**Cost.** None.

**Test.** `test_a_limit_on_the_rate_fails_no_url`, which failed before.
