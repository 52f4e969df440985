# `--replace` removed different objects that were photographed on one stand

**Found by** the tester of the clients, a model.

**How it showed.** Syncing a second tray of coins removed all 15 namesakes of the first.

**Cause.** A `copy` verdict was taken as proof that an image is an earlier state of the file.

**Fix.** No verdict removes anything. The evidence is the path, as the cache remembers it, or a name that the user chose. The cache now
keeps its paths through a change of the features' version.

**Cost.** A rescan in another folder, or after the cache was deleted, no longer replaces its earlier image unless the name is given. The
command says so.

**Test.** `tests/end_to_end/test_syncs.py`: `test_a_namesake_stays_even_if_it_looks_the_same`, which replaces a test that asserted the
removal. It failed before the fix.
