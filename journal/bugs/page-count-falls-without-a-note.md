# "Details indexed" fell without a note

**Found by** the tester of the web page, a model.

**How it showed.** With three of five peers dead, the count was a quarter too low.

**Cause.** The note counted peers that were asked and silent, and peers that are known to be dead are not asked.

**Fix.** The note also appears while the network is unavailable, or some data has fewer than three live copies.

**Cost.** None.

**Test.** `tests/web/test_page.py`: `test_the_count_of_details_is_doubted_once_dead_peers_are_no_longer_asked`. It failed before the fix.
