# After a recover that lost records, removed images leave postings behind (open)

**Found by** the tester of the operator's tools, a model.

**How it showed.** Eight of nine peers die, and the last one recovers. Four join, and the folder is published again and then removed. 2 to 17 postings stay at each peer, in 3 of 3 runs. No search returns those images.

**Cause,** by reading. The lost record held the filing. The new publish chooses another, so the surviving postings under the old words are in no record. `sweep_leftovers` runs only among up to four peers.

**A failed attempt** saved every live record's postings again, and erased the older ones. It passed the test, but [seemed to fill disks](repair-fills-disks.md), and was undone. A sweep in a larger network would have to ask each image's holders whether it has been cleaned up.

**Test.** `test_a_removal_after_recover_and_sync_deletes_all_postings` is expected to fail, and did in 2 of my 3 runs.
