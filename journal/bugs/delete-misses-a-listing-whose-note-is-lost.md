# `--delete` neither removed nor named a listing whose note a `recover` had lost

**Found by** the fixer of lost notes, a model, by reading. The tester of the clients, a model, then saw it once, after 9 of 12 peers were lost.

**Cause.** Only its note said whose a listing was. A file that is still there writes a new one, and a deleted file does not.

**Fix.** A folder's first sync in a new era looks for listings that its index has, and that have neither a note nor a file. It rebuilds the note from the [receipts](two-first-syncs-lose-a-claim.md).
The index alone proves only that the folder once had the listing. So without a receipt, `--delete` keeps the listing and prints the command that removes it.

**What cannot be told.** If the index entry is lost too, the listing looks like one from the page. Reading the receipts of all listings without a note would find some of those, for a request each.

**Cost.** One more reading of the index after each `recover`.

**Test.** `test_deleted_files_are_found_though_their_note_was_lost`, whose two cases failed before. `test_a_deleted_file_is_found_though_its_note_and_index_were_lost` is expected to fail.
