# Racing syncs lost claims, and listings

**How it showed.** Two first syncs of the same pictures, from two folders or manifests, wrote at the same moment. One's `--delete` later removed a listing that the other still had, in 2 to 8% of the runs on crowded cores.

**The order of writes.** `f` reads the record, which has no listing. `g` saves its note and its [receipt](two-first-syncs-lose-a-claim.md). `f` reads that note, takes the picture for a stranger, and plans it from empty holdings.
Its note then has only its own claim, and since it has seen `g`'s, it deletes that receipt too.

**The kind.** A note was read, changed and written whole. Running one sync whole before each request of another showed more of it: 8 of the 10 cases of `test_racing_syncs.py` failed, and the other two are mirror images of failing ones.

| the race | what was lost |
| --- | --- |
| two folders list a new, a deleted or a replaced picture | a claim, so a later `--delete` took the listing |
| a folder joins a listing while another deletes or renames its file | the listing, with exit code 0. If the joiner's note came last, the ending looked like a replacement, so the file stayed out for good, and its texts were gone |

**Fix.** [A note is saved only over the one that was read](../conditional-notes.md). A sync that is overtaken reads again and plans anew, as it did for listings.

**Tests.** `test_racing_syncs.py`, and `tests/models/claiming.pml`. The order above is the second turn of `test_two_syncs_that_list_one_picture_both_claim_it[new-slow]`.
