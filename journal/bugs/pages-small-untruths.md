# Small things that the page said were not so

**Found by** the tester of the web page, a model.

**How it showed.** "Removed X" stayed after X was published again. A refused edit "may not be saved". Of two files with one name, the report did not say which had failed.
A very long token got "no room for more text". A link's results advised marking a part. Links showed accents as percent codes.

**Cause.** Each wording was written for another case.

**Fix.** Each case has its own, and namesakes show their size. A batch's count still includes earlier failures, since the report lists those too.

**Cost.** None.

**Test.** `test_a_very_long_token_is_called_wrong`, `test_a_link_shows_its_accents_and_no_invisible_mark` and `test_a_batch_stops_when_its_peer_has_fallen_silent`, in `tests/web`. The other three wordings have none.
