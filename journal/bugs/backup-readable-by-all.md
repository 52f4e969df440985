# The manual's backup was readable by every user

**Found by** a tester of the operator's tools, a model, in an earlier attempt whose code was lost.

**Cause.** `tar` made the archive with the usual umask, and it holds the invite, the token and the publisher key.

**Fix.** The recipe first makes an empty file of mode 600, which `tar` keeps. We checked the mode by hand with both recipes: 644 and 600. No test runs the recipe.
