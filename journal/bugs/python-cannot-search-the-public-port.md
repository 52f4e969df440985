# The Python client could not search at the public port

**Found by** the tester of the clients, a model. Every search was refused for the parameter `exhaustive`.

**Cause.** The client sent `exhaustive=false`, and that port takes no such parameter.

**Fix.** It is sent only if true. That costs nothing.

**Test.** `test_the_python_client_searches_at_the_public_port`.
