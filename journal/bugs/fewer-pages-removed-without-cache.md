# Without the cache, a sync removed the pages that a file had lost

**Found by** a tester of the fixes to syncs, a model.

**How it showed.** With `--name-prefix` and `--replace`, a document of three pages that now had one lost the other two.

**Cause.** The guard took the earlier number of pages from the cache, but a chosen name makes all namesakes earlier images without it.

**Fix.** Where the cache does not know an image, all the images of the name count as pages that the file may have had at once.

**Cost.** An earlier scan that is listed beside its rescan looks the same. If the cache does not know it, it stays, and is named, until the
file is given alone.

**Test.** `tests/system/test_renumbered_and_rescanned.py`: `test_a_sync_without_the_cache_keeps_the_pages_that_a_file_has_lost`. It failed
before the fix.
