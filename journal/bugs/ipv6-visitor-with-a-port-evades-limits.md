# An IPv6 visitor evaded the public port's limits behind a proxy that adds the port

**Found by** the tester of the manual, a model, on real peers. Version 0.5.0 has it too.

**How it showed.** With `X-Forwarded-For: [address]:port`, each address of one /64 was a visitor of its own. All 60 searches were served, where 30 are `busy` without the port.

**Cause.** `client_name` parsed the address with its brackets and port, and so did not take it for IPv6.

**Fix.** It takes what is between the brackets.

**Test.** The third case of `test_a_visitor_who_floods_it_stops_no_other`.

**Cost.** None.
