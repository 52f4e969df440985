# `--bring-back` brought back nothing that `publish --delete` had removed

**Found by** the tester of recovery, a model.

**How it showed.** Four files went missing, and a sync removed their listings. The restore said "Brought back 0", and exited with 0.

**Cause.** A removal with a version leaves a tombstone that counts as replaced, and all those were skipped.

**Fix.** Such a listing stays ended only if it had a successor: another image that has its name or has had it since, or likewise a name of its image that the backup does not have.
A field in the tombstone would be exact. But the sync would need a new parameter, which older peers refuse, and it would not help with what 0.5.0 has deleted.
The rule [errs for namesakes](bring-back-skips-a-namesake.md), and [for new ones](bring-back-takes-a-newcomer-for-a-successor.md).
Likewise a deleted name stays ended if its image has gained an unrelated name since the backup. The image is then listed under that one, or was removed under it.

**Cost.** Up to four reads of the catalogue for each replaced listing in the backup.

**Test.** `test_what_a_sync_deleted_is_brought_back_unless_it_had_a_successor` in `tests/system/test_backups.py`.
