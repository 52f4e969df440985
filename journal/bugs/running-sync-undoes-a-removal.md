# A running sync undid the removal of a renamed or rescanned file

**Found by** the tester of the clients, a model. `remove --name 1.jpg` succeeded while a sync was reading its files. The sync then published the picture under its new name, with the removed title.

**Cause.** The put was guarded only by its own name and image. Nothing tied it to the listing that it continued.

**Fix.** A put names the listings that it continues. Their records are read just before it, and a removal leads to a new plan. For a new listing they are read again after it, and a removal then takes that too.

**What remains.** No request can be conditional on another listing. A removal between the first read and the put is missed if the command dies before the second read, or if the put only hands texts to a rescan that was listed already.
A later sync cannot mend that from the `moving` flag, since tidying an old name after a finished move leaves the same traces.

**Cost.** Two reads of a record for each moved or rescanned page.

**Tests.** `test_a_removal_that_overtakes_a_move_stands`.
