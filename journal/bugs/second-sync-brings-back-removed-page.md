# A second sync published the rescan of a removed page

**Found by** a tester of the fixes to syncs, a model.

**How it showed.** After a rescan of a whole document, the first sync skipped the removed page, and the same command then published it.

**Cause.** Any earlier image counted as an earlier scan of any new page, which was taken to show that only a bad scan had been removed. The
other pages' old scans were enough for that.

**Fix.** An earlier image whose position the cache knows counts only for the page in that position.

**Test.** `tests/system/test_renumbered_and_rescanned.py`: `test_a_removed_page_stays_removed_when_the_sync_is_repeated`. It failed before the
fix.

**Cost.** It changes only the commands, and no format of the peers. Its time was not measured.
