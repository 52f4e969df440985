# A record that was copied only in part did not show as `lost`

**Found by** the tester of recovery, a model, by reading.

**How it showed.** A fill or a rescue copy comes in pages, which can end between a record's listing and its summary. If `recover` then has only that copy, the image is 404, but its catalogue shows it as sound.

**Cause.** `find_lost` asked only for the listing's version.

**Fix.** It asks for the summary too. Publishing the image again then keeps its texts, as for any `lost` listing.

**Cost.** Two questions in place of one, for each listing that is older than the recovery of its range.

**Test.** `AfterRecovery.AListingWhoseRecordSurvivesOnlyInPartIsLost` puts such a part into a rebuilt range. It was not reproduced on real peers.
