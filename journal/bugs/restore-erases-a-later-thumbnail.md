# Restoring an older backup withdrew the thumbnail of a later publish

[Merging part by part](../merging-part-by-part.md) caused it, and no release had it.

**Found by** the tester of the operator's tools, a model, on real peers.

**How it showed.** A picture was published without its thumbnail, backed up and removed. It was published again with its thumbnail and all three texts. The restore then withdrew that thumbnail, in 3 of 3 runs. With a text left out it did not.

**Cause.** A listing that does not decide on a withdrawal takes the stamp for that from the removal which it follows. It learns of the removal only from the first holder's objection to the stamps of its parts. One that gives every part drew none, so its stamp stayed zero, and the old withdrawal outranked it.

**Fix.** The first holder also objects to a new listing whose withdrawal's stamp is below the removal that it follows. The writer already knew how to meet that.

**Test.** `AnOlderBackup.WithdrawsNoThumbnailOfALaterPublishThatGivesEveryPart`.

**Cost.** Such a publish sends its record twice, as every other publish after a removal does at level 2.
