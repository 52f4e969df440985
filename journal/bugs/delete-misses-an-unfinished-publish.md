# `--delete` missed a publish that a crash had left unfinished

**Found by** the tester of the clients, a model. A sync's peer was killed, the new files were deleted, and `--delete` ran at another peer. It exited with 0, while one picture stayed public.

**Cause.** The picture had its note and its record, and not yet its catalogue entry. The sync asked only the catalogue whether a noted listing was live.

**Fix.** It reads the record of each noted listing of its collections that the catalogue does not show as live. That also serves `--replace`, `--no-thumbnails` and `remove FOLDER`.
Listings that the catalogue shows as ended are read too, since the unfinished publish may be their return. One file given alone with `--replace` reads its folder's index for that, and takes the entries of its own name.

**Cost.** One read for each listing of the folder that was replaced, renamed or removed. None for those that `--delete` ended. A file that is given alone with `--replace` now takes time that grows with its folder. That was not timed, but [50,000 short notes](../notes.md#cost) once took 0.4 s.

**Test.** `test_a_listing_that_the_catalogue_still_lacks_is_found`.
