# The user's own token was sent to any machine

**Found by** the tester of inputs, a model.

**How it showed.** With `net.ipv4.ip_nonlocal_bind=1`, as is usual beside HAProxy or keepalived, the commands and the Python client sent the
token in `~/.config/mosaic` to a peer on another machine, in the clear.

**Cause.** Both took "I can bind this address" for "it is mine". `cluster up --hosts` and the watch for a changed address used the same test.

**Fix.** `is_this_machine` compares with the interfaces' addresses. Python's library has no such list, so it judges each open connection:
loopback, or the same address at both ends, or an address from which the kernel has a route. That also ends a second leak: Python judged
a name once, by its first address, and connected later to any that the name had then.

**A wrong guess.** Comparing the two ends of the connection, as the tester proposed, is safe but not enough. Linux reaches an interface's second
address from its first, so the token would have stayed away from a peer on a floating address of this very machine.

**Cost.** None.

**Test.** `tests/end_to_end/test_own_token.py`, which failed for both clients before the fix.
