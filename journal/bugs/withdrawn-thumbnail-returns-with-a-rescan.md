# A withdrawn thumbnail returned with a rescan

**Found by** the tester of the clients, a model.

**How it showed.** A sync without `--replace` published the rescan's thumbnail.

**Cause.** Earlier images were looked at only with `--replace`.

**Fix.** A new listing inherits a withdrawal from any earlier image of the file that it may continue. If the cache does not know the path,
any of up to 16 namesakes counts.

**Cost.** In doubt a thumbnail is left out, until `--force`.

**Test.** `tests/end_to_end/test_syncs.py`: `test_replace_after_a_plain_sync_takes_over_the_texts_and_the_withdrawal`. It failed before the
fix.
