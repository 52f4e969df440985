# An edit just after `recover` put back old texts

**Found by** the tester of recovery, a model. Records were set back to an old disk, while the catalogue had their corrected titles. Every edit of the rights was acknowledged with the old title.

**Cause.** The edit came before the repair had merged the later texts, and then outranked them.

**Fix.** The edit [starts from the catalogue's entry](publishing-a-lost-listing-erases-its-texts.md).

**Rejected on paper.** Answering `busy` until the repair has got that far. It asks every range first, so one stuck range would stop all publishes.

**Cost.** One or two reads for the first write to each listing after a recovery.

**Test.** `AfterRecovery.AWriteBeforeTheRepairKeepsWhatOnlyTheCatalogueKnows` failed before.
