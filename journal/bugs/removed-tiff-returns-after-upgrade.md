# A file that was removed under a former id returned after a rename

**Found by** a tester of upgrades, a model.

**Cause.** Former ids were worked out only if the file's present name had other listings or removals, and a skip left no trace under the new id.

**Fix.** The skipped id is noted as a [stand-in](removed-page-returns-in-another-position.md) for the former one. For a file that is renamed before its first sync,
the former ids are asked about if its path is unknown, its picture was never published, and it is no newer than the earlier version's cache. That finds a withdrawn thumbnail too.

**Cost.** Two more decodings of such a file, once. Doing so for every new file would triple the decoding of each first publish, so without the earlier cache a rename before the first sync still escapes.

**Tests.** `test_a_file_that_was_removed_under_its_former_id_stays_removed_when_renamed` and the next, in `tests/end_to_end/test_picture_files.py`. They failed before the fix.
The tester's script, which needs the released program, passed too.
