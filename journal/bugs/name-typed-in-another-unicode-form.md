# A name from a Mac could not be typed

**Found by** a tester, a model.

**How it showed.** `mosaic remove --name` did not find the name that `list` showed.

**Cause.** Names are compared as bytes, and a Mac keeps a letter and its accent apart.

**Fix.** `remove` and `list --name` look under both spellings, and go through the catalogue if neither has a listing, since a prefix may be
spelled one way and the file the other. Stored names stay as they are.

**Cost.** None.

**Test.** `tests/end_to_end/test_syncs.py`: `test_a_name_is_found_however_its_accents_are_spelled`. It failed before the fix.
