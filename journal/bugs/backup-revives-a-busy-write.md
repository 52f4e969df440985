# A restore gave effect to a `busy` write over an acknowledged one

**Found by** a model, [by reading](../what-a-backup-catches.md), before version 0.5.0. It was then taken for unavoidable.

**How it showed.** In a simulated network, an edit from a fast calendar reached only the first holder, and ended `busy`. A backup read that holder, which then died. A later edit was acknowledged, and the restore undid it.

**Cause.** The next first holder never saw the lost write, so nothing made the later one outrank it.

**Fix.** A holder saves a page's unsettled records at all holders before it gives the page. Leaving them out would lose acknowledged writes, whose done mark comes 2 s later. Waiting for the marks would tie a backup to every range of their postings.

**Cost.** Each record that was written in the last seconds before its page is sent once more, and that page waits for a sync.

**Not covered.** The order still rests on calendars for a copied folder, which cannot know whether its last write reached anyone, and for a range that saves nothing within 1.5 s, where a backup is worth more than none.

**Test.** `WriteAtOneHolder.IsInNoBackupIfItIsLostWithThatHolder`.

**Expected to fail.** `WriteAtOneHolder.OverridesNoLaterEditWhenThatHoldersCopyIsHandedIn`.

## A regression of this fix

The tester of the operator's tools, a model, edited one of an image's 300 listings each second. `backup --mine` then took 95 s in place of 1.4, since each listing is a page, and each page sent the whole unsettled record.
A record is now sent only for a page that has a listing without its done mark, or a publisher's tombstone. Sending only that listing would be cheaper still, but the guard needs its other parts, and a mistake there would refuse the write in silence.
A publisher that has once removed the whole image has its tombstone on every page, and still pays the old price beside edits of it.

**Test.** `UnsettledListing.CostsABackupItsRecordOnceAndNotForEachOtherListing`.
