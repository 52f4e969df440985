# An empty `SSL_CERT_DIR` failed every https URL

**Found by** the tester of the clients, a model, on real peers.

**Cause.** It was read by `getenv`, and not by the function for which an empty variable is unset.

**Fix.** That function. It costs nothing.

**Test.** `test_a_server_needs_a_trusted_certificate` now sets it, and failed before.
