# `--delete` missed a publish that a crash had left unfinished

**Found by** the tester of the clients, a model. A sync's peer was killed, the new files were deleted, and `--delete` ran at another peer. It exited with 0, while one picture stayed public.

**Cause.** The picture had its note and its record, and not yet its catalogue entry. The sync asked only the catalogue whether a noted listing was live.

**Fix.** It reads the record of each noted listing of its collections that the catalogue does not show as live. That also serves `--replace`, `--no-thumbnails` and `remove FOLDER`.
Listings that the catalogue shows as ended are read too, since the unfinished publish may be their return. One file given alone with `--replace` reads no index, and so still goes by the catalogue.

**Cost.** One read for each listing of the folder that was replaced, renamed or removed. None for those that `--delete` ended.

**Test.** `test_a_listing_that_the_catalogue_still_lacks_is_found`. Its case of a file that is given alone is expected to fail.
