# The cache grew with each sync of signed URLs

**Found by** the tester of the clients, a model, on real peers.

**How it showed.** Twenty unchanged pictures were stored again each night, since their URLs had new signatures.

**Cause.** A copy is named after its whole URL, and nothing ever left the cache.

**Fix.** Each manifest has a folder in the cache. A sync that has read all its rows deletes what it did not ask for. Once a day, a command that fetches also deletes what has been unused for 40 days, in any such folder. Commands hold a shared lock on their folder, and deleting needs it alone.

**Not taken.** Naming a copy without its query, or dropping the other queries of a path: many servers tell pictures apart by nothing else. Naming it after its contents, which still leaves a receipt for each URL. Age alone, which keeps 40 copies of a nightly sync.

**Cost.** Two manifests fetch a shared URL once each, and so does a renamed one. Signed URLs on the command line, or in a manifest with a new path each night, stay for 40 days. The list of files' ids still grows by a line for each download.

**Test.** `test_the_cache_drops_the_urls_that_a_manifest_has_dropped_and_no_others` and `test_the_cache_drops_what_is_long_unused`.
