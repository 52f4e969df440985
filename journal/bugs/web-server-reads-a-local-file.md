# A web server could make `mosaic publish` send it local files

**Found by** the tester of suspected bugs, a model. An `ETag` ended in a bare line feed and `@PATH`. The next sync sent the server each line of that file that had a colon.

**Cause.** We split the head at CR LF, the saved conditions at LF, and gave each piece to `curl --header`, which reads `@PATH`.

**Fix.** [libcurl](../fetching-with-libcurl.md) parses the head. Only the tag's value is saved, and it is sent under a fixed name, unless it has a control character. The old `.conditions` files are never read.

**Cost.** Each cached picture is fetched once more.

**Test.** `test_neither_a_server_nor_the_cache_chooses_a_header_or_a_file`, which failed before.
