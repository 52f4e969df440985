# "Details indexed" jumped when a peer died

**Found by** the tester of the web page, a model.

**How it showed.** It fell from 146,357 to 29,296 under "Healthy". After a thaw it was 220,621.

**Cause.** It is the sum over all first holders. While a range changes its first holder, no peer counts it, or two do.

**Fix.** Each peer says what share of the ring it leads. Unless the shares add up to 1, `/v1/words` has `each_range_once: false`, and the page shows "unknown". Beside a peer of 0.5.0, which gives no share, nothing can be told.

**Cost.** None that matters.

**Test.** `test_the_count_of_details_is_unknown_while_a_range_has_no_first_holder` in `tests/web/test_outages.py`.
