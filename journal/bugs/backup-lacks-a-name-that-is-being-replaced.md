# A backup lacked both images of a name that was being replaced

**Found by** the tester of suspected bugs, a model.

**How it showed.** 300 listings were replaced during a backup through a peer 250 ms away. After the restore, 7 or 8 names had no image. Both commands exited with 0.

**Cause.** Each key was read once: the new image's before its publish, and the old one's after its tombstone.

**Fix.** `BackupLedger` notes each listing's versions in the record and in the catalogue. A successor enters the catalogue before the old listing ends,
so a name that was listed throughout has a live entry whenever it is read. The command reads a name again if such an entry lacks its live record,
or if a page ended within the name's entries, until that brings no news. It fails after 50 rounds.

Renames had the same gap. With `--mine`, an ended listing then came with the entry of the image's latest name, which [was not enough](own-backup-lacks-renamed-pictures.md). We guessed that a whole backup was safe, since one record has both names.
The test lost 3 of 20: the old name's later tombstone came through the catalogue. So a record whose listing the catalogue has ended is read again too.

Two options were dropped unmeasured. A second pass over all catalogues has the same gap, only shorter. Reading every ended name again costs a request for each removal ever made.

**Cost.** About two requests for each listing that changes during the backup, and an entry in the command's memory for each listing. No new request or field.

**Test.** `IntoANewNetwork.ComesWhatWasReplacedOrRenamedDuringTheBackup`, and `test_a_backup_has_every_name_that_is_replaced_while_it_runs` in `tests/system/test_backups.py`.

The same report had [a copied folder whose log is cut](copied-log-is-cut-between-frames.md).
