# `ps` showed the passwords and signatures of a private manifest

**Found by** the tester of the clients, a model. Another user could read each URL while it was fetched.

**Cause.** The URL was an argument of `curl`.

**Fix.** [libcurl](../fetching-with-libcurl.md) runs within the command.

**Cost.** None.

**Test.** `test_no_process_shows_the_urls_of_a_manifest`, which failed before.
