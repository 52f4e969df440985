# Through a plain HTTP proxy, the commands reached the wrong site

**Found by** the tester of the clients, a model.

**How it showed.** A search said "Nothing found" where Python had published.

**Cause.** The `Host` header had the numeric address, since a peer refuses names that it was not given.

**Fix.** The URL's name is sent. After a 403 the address is used only if the same run of the same peer answers there, as its clock header
shows.

**Rejected.** Falling back to the address after any 403 leads to the proxy's default site again. The test beside it guards against that.

**Cost.** None.

**Test.** `tests/end_to_end/test_lost_answers.py`: `test_a_proxy_is_told_the_name_in_the_url`. It failed before the fix.
