# One night of placeholders replaced a whole collection for good

**Found by** the tester of suspected bugs, a model. A server answered all 8 URLs with one picture. `--replace` ended all the works, and later syncs skipped them, each with exit code 0.

**Cause.** An unlike picture raised a doubt only if it would take over texts, and the rows gave them all.

**Fix.** It is a doubt if one picture displaces different ones under several names. A placeholder at a single URL, or another for each, cannot be told from a correction and still replaces. So it is also a doubt if a URL's earlier picture is back. Publishing that unasked would let a stale server undo a correction.

**Cost.** Whoever really gives several works one picture must confirm each, or give `--force`.

**Test.** `test_one_placeholder_does_not_replace_several_pictures` and `test_a_picture_that_is_back_after_a_placeholder_is_not_skipped`, which failed before. `test_a_placeholder_at_one_url_replaces_nothing` is expected to fail.

**After 0.6.0.** [A refusal](../refusing-in-a-sync.md) has replaced these guesses, and the tests that were expected to fail now pass.
