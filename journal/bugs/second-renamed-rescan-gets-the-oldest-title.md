# A work's second renamed rescan was offered only its first title

**Found by** the tester of the clients, a model, with random histories of URLs on real peers. 0.5.0 has it too.

**How it showed.** The first scan had been deleted, and the second's title corrected. The third failed in doubt, `--delete` removed the second all the same, and the advice had only the first one's title.
The fixer, a model, found that a third scan with the first one's name took that title without any doubt.

**Cause.** A new page was compared with deleted listings, but not with those that the same run was about to delete.

**Fix.** If a page would be owed a deleted listing's texts, the folder's lookalikes that have lost their file count too. Their texts are offered first, and `--delete` spares the one that the message names.
If there are several, the others go, and later syncs offer their texts. A deleted scan of the same name gives its texts unasked only if no such lookalike has others.

**Not taken.** Forgetting a deleted listing's texts once a lookalike has them. Two forms may look alike and share their rights, and the deleted one's file may return.

**Cost.** The looks of the listings that have lost their file are read once, in a sync that has such a page.

**Test.** `test_a_further_renamed_rescan_is_offered_the_latest_texts_first`, whose two cases failed before.
