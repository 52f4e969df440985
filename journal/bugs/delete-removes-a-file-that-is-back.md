# `--delete` removed a listing whose file was there

**Found by** the tester of the clients, a model. The file came back during the sync, or was hidden and had never left.

**Cause.** "Gone" meant that the walk at the start had not yielded it.

**Fix.** Before deleting, the sync reads the listings' versions, and then the folders again, with hidden entries, or the IIIF documents. A manifest that has changed meanwhile stops the deletion.

**Cost.** A second walk or crawl, only if a listing lacks its file.

**Tests.** `test_a_canvas_that_returns_during_the_sync_stays`, `test_a_file_that_returns_during_the_sync_stays`, `test_a_row_that_returns_during_the_sync_stays`, `test_a_file_that_syncs_leave_out_stays_until_it_is_gone`.
