# A password in `.curlrc` followed a redirect to another host

**Found by** the tester of suspected bugs, a model. The other host got the user's password and cookie.

**Cause.** `curl` was started anew for each redirect, and read that file each time.

**Fix.** [libcurl](../fetching-with-libcurl.md) reads no such file.

**Cost.** Logins and proxies in `.curlrc` no longer apply. They go in the URL and the environment.

**Test.** `test_a_password_goes_to_its_own_host_alone`, which failed before.
