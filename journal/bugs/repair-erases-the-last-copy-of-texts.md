# The repair after `recover` erased the last copy of an image's texts

**Found by** the tester of that repair, a model. It came with [the repair](revived-images-cannot-be-removed-by-name.md), and was in no release.

**How it showed.** 100 images got their titles and rights by `PATCH`. Four of seven peers died, and `recover` lost 13 records. The next sync put those images back without their texts, and exited 0, in 2 of 2 runs.
Before the repair existed, 10 of them kept their texts.

**Cause.** The repair took the records for the truth, and struck each catalogue entry that had none. But a sync [takes a lost image's texts from that entry](sync-after-recover-says-unchanged.md).

**The same mistake elsewhere,** found by reading. The repair, and the finisher, entered a listing of an earlier era at a version above all that the catalogue had. A record that was set back so overwrote later texts, a later listing or a removal.

**Fix.** The step that struck entries is gone, and a catalogue entry always has its listing's own version. Of the other steps, one adds intents, one saves postings, and the last two erase postings that no record wants. Those come from the picture, and hold no text.

**Not chosen.** Keeping the label in a struck entry, for a sync to read, needs a new kind of answer. Overwriting only removals needs a read for each listing, and drops the only note of what to remove again. There was no time to have either tested.

**Cost.** The catalogue [can again differ from the records](catalogue-differs-from-records-after-recover.md). Steps 3 to 5 of the repair are now numbered 2 to 4 in its marks.

**Tests.** `test_forks.py` has the tester's script. In the simulator there are `AfterRecovery.ALostRecordLeavesItsEntryButNoPostings` and `TheCatalogueKeepsTextsThatTheRecordHasLost`. The mutation is `repair-overwrites-later-texts`.

**Outcome.** A record now [gets those texts back](../mending.md) from the entry. The second test is `ARecordGetsBackTheTextsThatTheCatalogueKept`, and its mutation `old-copy-undoes-an-edit`.
