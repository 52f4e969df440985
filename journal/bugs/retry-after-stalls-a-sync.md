# One server's `Retry-After` stalled a whole sync

**Found by** the reviewer of the code, a model. Twelve URLs answered 429 and named a day. After 150 s nothing of a sound server had been published.

**Cause.** `curl --retry` slept for as long as it was told, and held one of the six lines meanwhile.

**Fix.** The command retries by itself, and holds no line while it waits. If the wait is over a minute, or the third try is told to wait too, that server's URLs fail until the time that it named. [That was too hasty](short-retry-after-fails-all-urls.md).

**Cost.** A server that asks for a few minutes is no longer waited for. Its pictures keep their listings until the next sync.

**Test.** `test_a_server_that_says_to_come_back_much_later_holds_up_no_other`. It was not run on the old code, which would sleep for 20 minutes or more.
