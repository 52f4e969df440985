# A linked picture counted as its own copy

**Found by** the tester of the web page, a model.

**How it showed.** `#search?id=ID` said "Found 1 copy" of a picture that was published once. With `&utm_source=x` added, it was "not published".

**Cause.** The count took every result, and the id was the whole rest of the address.

**Fix.** The picture itself counts only if it has a second listing, and the address is parsed.

**Cost.** None.

**Test.** `test_a_link_opens_the_results_for_one_image` in `tests/web/test_visitors.py`.
