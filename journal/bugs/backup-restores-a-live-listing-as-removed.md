# A backup of a healthy network restored live listings as removed

**Found by** the tester of recovery, a model.

**How it showed.** Removals ended `busy` while their first holder was cut off, and later edits of those listings were acknowledged. Every peer served the images.
After a restore into a new network, 7 of 16 were 404.

**Cause.** The returning holder spread its tombstone for all of the publisher's listings. Its version was below the edit's, so the listing lived.
But an edit keeps `published`, and by that rank the tombstone wins a merge.

**Fix.** `statement_to_merge` counts such a listing as published just after the tombstone. The export uses it, and so does the holder that merges:
otherwise a backup's raised copy would override a later edit that the network still stores with the low rank.
It holds only within one era, since an overruled holder's tombstone has a low version however late it was written.
So at first a listing that outlived a removal, and was edited again after a `recover` of its range, still lost a merge. The first holder now hands the raised rank to that edit.

**Cost.** One or two more lookups for each listing that is exported or merged.

**Tests.** `Backup.KeepsAListing*`.
