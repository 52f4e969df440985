# `--bring-back` published thumbnails through a peer with `--no-thumbnails`

**Found by** the tester of the operator's tools, a model.

**How it showed.** Every peer served the thumbnail of the listing that was brought back.

**Cause.** Only the route that publishes asked the option.

**Fix.** There, what is brought back has its thumbnail withdrawn, as in a publish.

**Cost.** None.

**Test.** `test_a_peer_without_thumbnails_brings_back_none` in `tests/system/test_backups.py`.
