# The rescan of a removed file was published

**Found by** a tester of the fixes to syncs, a model.

**How it showed.** It happened if the rescan had another number of pages, or if the last release had written the cache.

**Cause.** Pages were compared only by position, and that release did not note a path's last state.

**Fix.** If every page of the last state was removed, so is every new page. The last state is also sought among the images that have or had
the name, whose paths that release did note.

**What cannot be told.** If only some pages were removed and the number of pages changes, nothing says which new page is the removed one,
since the network keeps no features of it. All are published.

**Test.** `tests/system/test_renumbered_and_rescanned.py`: `test_a_removed_document_stays_removed_when_rescanned_with_a_page_more` and
`test_a_rescan_stays_removed_with_the_cache_of_the_last_release`. It failed before the fix.

**Cost.** A new page of a document that was removed whole is skipped too. It changes only the commands, and no format of the peers. Its time was not measured.
