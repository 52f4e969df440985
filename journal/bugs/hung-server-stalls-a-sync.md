# A server that never answered cost a sync 30 s for each of its URLs

**Found by** the tester of the clients, a model, on real peers. Its 18 URLs took 550 s.

**Cause.** Each URL got three tries of a minute, six at a time. Only `Retry-After` could end that.

**Fix.** After six timeouts in a row, each further URL gets one try, until the server answers. Failing the rest at once would let six URLs that always hang keep all later ones out for good.

**A failed fix.** At first that try had only 5 s. The tester of the fix, a model, put six hung URLs before those of a server that needs 12 s, and the slow ones then failed in every sync.

**Open in part.** By arithmetic, each URL of a hung server still costs 10 s: a minute, six at a time. Giving up sooner needs another order of URLs in each sync.

**Test.** `test_a_hung_server_gets_one_try_for_its_later_urls`. It takes over three minutes, and was not run without the fix, where the tester's script stands for it.
