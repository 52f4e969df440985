# A running sync undid the removal of a renamed or rescanned file (open in part)

**Found by** the tester of the clients, a model. `remove --name 1.jpg` succeeded while a sync was reading its files. The sync then published the picture under its new name, with the removed title.

**Cause.** The put was guarded only by its own name and image. Nothing tied it to the listing that it continued.

**Fix.** A put names the listings that it continues. Their records are read just before it, and a removal leads to a new plan. They are read again after it, and a removal then undoes the put.

**What remains.** No request can be conditional on another listing. A removal between the first read and the put is missed if the command dies before the second read. `test_a_removal_stands_if_the_move_that_it_overtook_breaks_off` is expected to fail.
A later sync cannot mend that from the `moving` flag, since tidying an old name after a finished move leaves the same traces.

**Cost.** Two reads of a record for each moved or rescanned page.

**Tests.** `test_a_removal_that_overtakes_a_move_stands`, `test_a_listed_rescan_keeps_no_text_of_a_scan_that_is_removed_meanwhile`.
