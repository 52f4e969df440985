# `--delete` went on though its second reading had failed

**Found by** the tester of the sync's fixes, a model. A canvas returned during the sync, the second reading got 503, and the listing was removed.

**Cause.** Only the rows of that reading were used, and not its problems. The second reading of a folder also ignored that the folder itself could not be listed.

**Fix.** Either failure refuses the deletion.

**Cost.** None.

**Test.** `test_a_canvas_that_may_have_returned_during_the_sync_stays` and `test_nothing_goes_from_a_folder_that_cannot_be_read_again`, which failed before.
