# `--replace` removed a file that the manifest lists under the same name

**Found by** the tester of the clients, a model.

**How it showed.** The front of a drawing was published alone with `--replace`, and its back was removed.

**Cause.** Shared names were looked for only among the files that were given.

**Fix.** A name that the manifest gives to several files counts as unchosen, so each file replaces only what came from its own path.

**Rejected.** Refusing the command, as the tester proposed, would leave no way to replace one side after a rescan.

**Cost.** None.

**Test.** `tests/end_to_end/test_syncs.py`: `test_a_name_that_the_manifest_gives_to_two_files_stands_for_neither`. It failed before the fix.
