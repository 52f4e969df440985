# A file that 0.5.0 had deleted returned without its texts

**Found by** the tester of the sync's fixes, a model. It had once been moved and moved back, and returned under a new name or as a rescan. No release had this.

**Cause.** Notes of 0.5.0 do not say when the file went. The run of its first publish stood in, so the interim name seemed to be later than the deletion.

**Fix.** Nothing outdates a deletion of unknown date. The sync that begins to hand on its texts dates it just before itself.

**Cost.** Texts that 0.5.0 had already handed on may be offered once more, as in that version.

**Test.** `EarlierNotes.ADeletedFileGetsItsTextsThoughItOnceHadAnotherName`, which failed before.
