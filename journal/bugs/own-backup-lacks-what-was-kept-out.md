# `backup --mine` lacked what `remove --keep-out` had kept out

**Found by** the tester of recovery, a model.

**How it showed.** After a restore into a new network, the same sync published the private picture.

**Cause.** One publisher's backup finds records through the catalogue, and a removal that ended no listing had no entry there.

**Fix.** Such a removal is entered under the empty name. That also gives it a second copy, for `recover`. One that 0.5.0 wrote gets its entry when it is repeated.

**Cost.** One more write for such a removal, and `GET /v1/listings?removed=true` shows it.

**Test.** `test_a_publishers_own_backup_has_what_was_kept_out` in `tests/system/test_backups.py`.
