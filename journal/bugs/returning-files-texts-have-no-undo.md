# The texts of a returning file were overwritten without an undo file

**Found by** the tester of the clients, a model. The file came back in a sync with a mistaken `--title`.

**Cause.** Only live listings counted as overwritten.

**Fix.** A put carries the texts that `--delete` had kept for it, and those count too.

**Cost.** None known.

**Tests.** `test_the_undo_file_has_the_texts_of_a_file_that_returns`.
