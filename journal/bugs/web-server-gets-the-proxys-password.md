# A web server was taken for the user's proxy, and got its password

**Found by** the tester of the clients, a model. The server redirected to its own port with the number of the proxy's.

**Cause.** The server's addresses were pinned with curl's `--resolve *:PORT`, which also covered the proxy's name.

**Fix.** [The move to libcurl](../fetching-with-libcurl.md) had ended it, since it pins the host by name.

**Cost.** None.

**Test.** `test_a_server_on_the_proxys_port_is_not_taken_for_the_proxy`, which fails with 0.5.0.
