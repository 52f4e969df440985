# A peer stopped for good when its machine lost the address of `--http`

**Found by** a tester of the operator's tools, a model, in an earlier attempt whose code was lost. A later tester found it again.

**Cause.** A peer follows its machine to a new address by starting again. Each start bound the kept `--http` address, and failed since that was gone too.

**Fix.** If `--http` is as at the last start, the peer binds it even while the machine lacks it, and logs a warning. HTTP then works if the address comes back, as at a slow boot.
A new value still fails at once.

**Rejected.** Serving on all addresses would open HTTP where nobody asked for it. Serving on loopback would lose an address that is merely late.

**Cost.** Such a peer serves the network, but no user, until it is given another `--http`.

**Test.** `test_a_peer_follows_its_machine_though_its_http_address_is_gone`, which we saw fail without the fix.
