# Pictures on a host with a non-ASCII name were not fetched

**Found by** the reviewer of the code, a model. `musée.test` had "no known address", and without a locale even a plain URL failed.

**Cause.** We looked up the percent-encoded name, and `curl` converted it by the locale.

**Fix.** [libcurl](../fetching-with-libcurl.md) parses the URL once, under a UTF-8 locale. The lookup, `--allow-host` and the request all use that ASCII name. A bare `%` is escaped too.

**Cost.** None.

**Test.** `test_an_address_as_a_browser_shows_it_is_spelled_for_the_wire`, which failed before.
