# After `recover`, a sync called lost images `unchanged`

**Found by** the tester of the operator's tools, a model.

**How it showed.** The catalogue listed 160 files, a tenth of which were not in the network.

**Cause.** The command went by the catalogue, which lies in another range than the record.

**Fix.** A page that its record or the catalogue lacks is published again, with the texts that the other still has. Lost postings show in
neither, so `recover` tells publishers to sync without the cache. That sends every file, and brings back nothing that was removed.

**Cost.** None.

**Test.** `tests/end_to_end/test_syncs.py`: `test_a_file_is_unchanged_only_if_its_record_says_so`. It failed before the fix.
