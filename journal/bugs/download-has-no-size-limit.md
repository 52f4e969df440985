# A download without a stated length had no limit

**Found by** the tester of the clients, a model. All 1,500 MiB of a stream were written to the cache.

**Cause.** curl 7.88 applies `--max-filesize` only to a stated length.

**Fix.** The decoded bytes are counted as they come, against each caller's own limit.

**Cost.** None.

**Test.** `test_a_download_ends_at_the_limit_on_its_size`, which failed before.
