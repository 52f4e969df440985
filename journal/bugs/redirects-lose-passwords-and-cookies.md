# A redirect lost the URL's password, and the server's cookie

**Found by** the tester of the clients (the password) and a reader of the manual (the cookie), both models.

**How it showed.** A picture failed if a server redirected to an absolute address of its own that needed the password, or to one that needed the cookie it had just set.

**Cause.** Each hop is a transfer of its own, so that its address can be checked first. Nothing passed from one to the next.

**Fix.** The password passes on while scheme, host and port stay the same. libcurl's cookies pass on within one URL's redirects, and it decides who gets them.

**Not taken.** Sending the password again once a chain returns from another site, which could then choose what is fetched with it. Sharing cookies among URLs, which would make one picture depend on the order of the others.

**Cost.** None.

**Test.** `test_a_password_follows_an_absolute_redirect_within_its_site` and `test_a_cookie_lasts_for_the_redirects_of_one_url_and_goes_to_its_own_host`.
