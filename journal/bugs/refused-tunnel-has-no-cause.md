# A proxy's refusal was reported without a cause

**Found by** the tester of the clients, a model.

**How it showed.** If `https_proxy` answered `CONNECT` with 407 or 503, the message was "it cannot be fetched: " and no more.

**Cause.** libcurl reports that as an HTTP error, whose status was then read from the server's answer. There was none.

**Fix.** The proxy's status is read, and named. It costs nothing.

**Test.** `test_a_proxy_that_refuses_a_tunnel_is_named`.
