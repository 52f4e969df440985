# Publishing or replacing a `lost` listing erased its texts and its withdrawal

**Found by** the tester of recovery, a model. After `recover`, the catalogue still had them. A publish without texts overwrote that last copy, in 3 of 3 runs.

**Cause.** Writes took what they keep from the record alone.

**Fix.** In a rebuilt range, a write to a listing without a version of this era reads its catalogue entry, and starts from that if it is ahead of the record. A replacement has read the name's entries anyway, and does the same with those.

**Cost.** In a range that was ever rebuilt, one confirmed read for each new listing. Nothing elsewhere.

**Test.** `AfterRecovery.ALostListingKeepsItsTextsAndWithdrawalWhenItIsPublishedAgainOrReplaced` failed before.
