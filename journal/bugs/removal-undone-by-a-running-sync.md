# A running sync undid a removal

**Found by** the tester of the clients, a model.

**How it showed.** An image was removed while a sync was changing its rights, and was listed again afterwards.

**Cause.** The sync saw the listing, waited for an extractor, and then sent a plain publish.

**Fix.** A sync changes a known file by `PATCH`, and sends every other with `unless_removed=true`. A 404 is reported as `skipped`. It also
looks again after it has waited for a file to be read.

**Cost.** None.

**Test.** `tests/end_to_end/test_syncs.py`: `test_a_removal_during_a_sync_is_not_undone`. It failed before the fix.
