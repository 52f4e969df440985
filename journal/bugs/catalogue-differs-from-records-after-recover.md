# After `recover`, a catalogue can differ from the records

**Found by** the testers of the operator's tools and of the recoveries' fixes, which are models.

**How it shows.** An image whose record was lost stays listed. One that came back from an old copy is missing from the catalogue if that has kept its removal, or is listed with texts that its record has lost.
The [manual](../../docs/recovery.md) says what to do about each. A removal or a replacement by name reaches all of them.

**Cause.** A recovery sets the record's range back, and leaves the catalogue's alone.

**A failed attempt.** The [repair](revived-images-cannot-be-removed-by-name.md) first overwrote such entries from the records. That [erased the last copy of their texts](repair-erases-the-last-copy-of-texts.md), which was worse, and was undone.
A fix would have to keep what the entry says while it stops listing it, and carry later texts and removals back into the record.

**Tests.** `AfterRecovery.ALostRecordLeavesItsEntryButNoPostings` and `ARevivedImageHasItsPostings` each have a check that is expected to fail.

**Outcome.** Fixed. A rebuilt range [takes back](../mending.md) the removals and texts that the catalogues kept, and a listing whose record is gone is marked `lost`.
The tests are `AfterRecovery.AnOldCopyRevivesNoImageWhoseRemovalTheCatalogueKept`, `ARecordGetsBackTheTextsThatTheCatalogueKept` and `ALostRecordLeavesItsEntryButNoPostings`.
