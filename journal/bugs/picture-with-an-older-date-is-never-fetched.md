# A web picture that was replaced by an older file was never fetched

**Found by** the reviewer of the code, a model. The right file was copied over the wrong one with its own date, and the wrong one stayed listed.

**Cause.** A 304 for `If-Modified-Since` means "not newer", and was taken for "the same".

**Fix.** Without an `ETag`, a `HEAD` must show the same date and length. A date in the second of the answer itself is not saved, since the file may change again within it.

**Cost.** A second request for each such file that has changed. A server with neither `ETag` nor `HEAD` sends everything each time.

**Test.** `test_another_file_is_fetched_though_it_is_no_newer`, which failed before.
