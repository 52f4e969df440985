# A renamed manifest could not delete the rows that it had dropped

**Found by** the tester of the sync's fixes, a model, from reading. An export with a new name each night kept its dropped rows public, even with `--take-over`. Version 0.5.0 deleted them.

**Cause.** `--take-over` had been made to spare all that only another manifest has, since it had deleted a second manifest's listings.

**Fix.** It takes the place of each manifest of whose files it has over half. Sharing one file would be too weak a sign, since two manifests may overlap.
This is judged before any write, which erases the old claims. If that run breaks off, the dropped rows may stay.

**Cost.** No request.

**Test.** `test_a_renamed_manifest_takes_over_the_rows_that_it_has_dropped`.
