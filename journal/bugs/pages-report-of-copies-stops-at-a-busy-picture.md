# The page's report of copies never got past a picture whose range was down

**Found by** the tester of the web page, a model.

**How it showed.** With six of twelve peers dead, it stopped at the ninth of 256 pictures, and Continue began with the same ones. Also, a file with two names listed itself as found.

**Cause.** Any error ended the run. The answer for an image has all its listings, and the card showed them all.

**Fix.** A `busy` picture makes the report partial, and can be tried again. A card leaves out the listing that was searched by.
The page still counts pairs of images, where `mosaic copies` counts pairs of listings.

**Cost.** None.

**Test.** `test_the_report_of_copies_goes_past_a_busy_picture_and_shows_no_listing_as_its_own_copy` in `tests/web/test_visitors.py`.
