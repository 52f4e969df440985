# One image with about 5,800 ended listings aborted its holders

**Found by** the tester of listings, a model. Each first holder aborted in turn, and again at every start.

**Cause.** The finisher put the done marks of all of a record's unsettled listings into one write that may not be cut. Only live listings have a limit.

**Fix.** The marks go in batches of 64 KiB, as the listings already did. Each stands alone. The stored record is sound, so a network that has one settles it after the upgrade.
The transport [no longer aborts](waking-peer-aborts-others.md) either.

**What remains.** Ended names are kept for good, and each read of that record walks them. Only a holder of the token can add them.

**Cost.** Marks of over 64 KiB take several writes, one after the other. Not measured. No format changes.

**Test.** `Tidying.SettlesMoreEndedListingsThanOneMessageHasRoomForAfterARestart`, which aborted before. We also let three of five real peers abort with the old program, and restarted all five with the new one.
None aborted, and a publish succeeded.
