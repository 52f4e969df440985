# After a recover that lost records, removed images left postings behind

**Found by** the tester of the operator's tools, a model.

**How it showed.** Eight of nine peers die, and the last one recovers. Four join, and the folder is published again and then removed. 2 to 17 postings stayed at each peer, in 3 of 3 runs. No search returned those images.

**Cause.** The lost record held the filing. The new publish chooses another, so the surviving postings under the old words were in no record. `sweep_leftovers` runs only among up to four peers.

**Fix.** The [repair after a recovery](revived-images-cannot-be-removed-by-name.md) saves every live record's postings again, with a version of the range's new era. Once all rebuilt ranges say that they have, an older posting of an image in one of them is wanted by no record.
Each word's first holder then erases those, with tombstones that are below the new era. So it reads no record, and cannot hit a later publish.

**Cost.** Two to eight passes over each peer's postings for each recovery. The later ones are for what a handover has carried into a word that had been swept. A posting that escapes so in every pass would stay.
The new postings [need room](repair-fills-disks.md), for which these steps were once taken out.

**Tests.** `AfterRecovery.ALostRecordLeavesItsEntryButNoPostings` and `NoLiveImageLosesAPostingMeanwhile`, and on real peers `test_a_removal_after_recover_and_sync_deletes_all_postings`, which was an expected failure.
The mutations are `lost-records-keep-postings` and `leftovers-erased-early`.

**Outcome.** Live records' postings are [no longer all saved again](../mending.md), so the sweep asks the record's holder about each image. It reads only the rebuilt range's part of each list, one to four times.
The second mutation is now `live-records-lose-postings`.
