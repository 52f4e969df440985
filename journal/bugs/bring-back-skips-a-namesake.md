# `--bring-back` skipped the pages of a deleted document

**Found by** the tester of the fixes to writes, a model.

**How it showed.** A sync deleted a TIFF of four pages, or one of two folders' `cover.jpg`. The restore said "Brought back 0", and exited with 0.

**Cause.** [The first fix](bring-back-skips-what-a-sync-deleted.md) took any other image of the name for a successor, even one that the backup has beside it.

**A fix that was undone**, in 3b9ea733. The command sends each listing with the keys of the images that are live under its name in the same backup. Such a namesake is a successor only if it has replaced the listing itself:
it was then published with the tombstone's stamp. A backup that caught a replacement under way has the old listing's tombstone too, and then gives it no namesakes.

The keys travel in an entry that a merge ignores, since older peers refuse a new parameter. Sending only the backup's time would not do, since a tombstone does not say when its listing began.
An item has room for 8,192 keys, and a full list stands for all higher ones. So past that, a listing whose successor was published by a separate request may be brought back beside it.

**Why.** The tester of the last fixes, a model, made it publish a replaced scan again, in 3 of 3 runs: publish a rescan beside the old one, back up, sync with `--replace`, and restore.
A repeated replacement did so too, since it raises the stamp. Making a picture public again is worse than leaving one in its backup.
That sync and a deleted page leave the same entries, so the tombstone must give its reason.

**Fix.** `publish --delete` sends `no_successor=true`, and the tombstone keeps that through catalogues, backups and merges. Only a tombstone without it is still guessed at, and the command now counts those that it passes over.
The field is not signed. A forger could at most make a publisher's own `--bring-back` publish a replaced listing of its own backup.
Signing the tombstone as a removal would need no field, but a sync would then keep the file out when it returns.

**Not covered.** What version 0.5.0 deleted, as command or as peer, left no reason.

**Cost.** 3 bytes in such a tombstone. A peer of 0.5.0 refuses the parameter, so each deletion there takes two requests.

**Tests.** `PagesOfADocument.*`, and `test_the_pages_of_a_deleted_document_are_brought_back_and_no_scan_that_a_namesake_replaced`.

**Expected to fail.** `PagesOfADocument.OneIsBroughtBackThoughItsDeletionGaveNoReason`, which deletes as 0.5.0 did.
