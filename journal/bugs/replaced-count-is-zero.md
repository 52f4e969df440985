# A replacement that removed an image answered `replaced: 0`

**Found by** the tester of the record, a model, when an image was put back at once through a distant peer.

**Cause.** The image's earlier removal had queued its record for the finisher. That sent the new listing's tombstones before the coordinator had counted.

**Fix.** The count comes from the [reads that give the texts](replacement-loses-acknowledged-edit.md), before the listing is sent. The finisher may still be first, which is harmless.

**Cost.** Two requests that end one listing at about the same time may both count it, as before, but within a longer time.

**Test.** `OverlappingWrites.AReplacementCountsWhatItEndsThoughTheFinisherIsQuicker`. Its first form, with a peer 100 ms away, passed without the fix. At 300 ms it failed.
