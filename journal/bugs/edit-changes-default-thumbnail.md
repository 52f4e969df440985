# Editing the oldest listing handed the image's thumbnail to a later publisher

**Found by** the tester of listings, a model.

**Cause.** "Oldest" was judged by the listing's version, which every edit and repeat renews.

**Fix.** It is judged by the listing's [origin](edit-undoes-removal.md). An exact repeat does not know that, so the first holder hands it over if a younger listing has another thumbnail.

**Cost.** One more try for such a repeat. A listing that was edited before this fix counts from that edit.

**Test.** `OverlappingWrites.TheOldestListingKeepsShowingItsThumbnailThroughEditsAndRepeats`, which failed before.
