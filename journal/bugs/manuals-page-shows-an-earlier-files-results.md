# The manual's example page showed an earlier file's results

**Found by** the tester of the web page, a model.

**How it showed.** After a large file and at once another, the first one's results stood under the second.
Choosing the same file after an outage did nothing, a paused peer kept it waiting without end, and its "…" was garbled.

**Cause.** It took every answer, never cleared its input, and had no time limit and no charset.

**Fix.** It has all four now.

**Cost.** An upload is given up after a minute.

**Test.** `test_the_manuals_page_shows_only_the_latest_files_results` in `tests/web/test_visitors.py`. The time limit has no test.
