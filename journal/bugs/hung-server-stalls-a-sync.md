# A server that never answered cost a sync 30 s for each of its URLs

**Found by** the tester of the clients, a model, on real peers. Its 18 URLs took 550 s.

**Cause.** Each URL got three tries of a minute, six at a time. Only `Retry-After` could end that.

**Fix.** After six timeouts in a row, each further URL gets one try of 5 s, until the server answers. Failing the rest at once would let six URLs that always hang keep all later ones out for good.

**Cost.** By arithmetic, 1,000 URLs of a hung server still take 17 minutes. A server that returns, and takes over 5 s for every answer, fails until the next sync.

**Test.** `test_a_hung_server_gets_one_try_for_its_later_urls`. It takes over three minutes, and was not run without the fix, where the tester's script stands for it.
