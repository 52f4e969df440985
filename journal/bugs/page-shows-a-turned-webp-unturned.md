# The page showed a WebP file unturned

**Found by** the tester of the web page, a model.

**How it showed.** With an EXIF orientation, outlines and marked parts lay in the wrong place.

**Cause.** The peer follows the orientation, and Chromium does not in this format.

**Fix.** The page turns the preview itself, from a copy whose EXIF data it has put out of use, so that a browser which does follow it cannot
turn it twice.

**Cost.** None.

**Test.** `tests/web/test_page.py`: `test_a_webp_is_shown_as_its_exif_data_turns_it`. It failed before the fix.
