# A URL that redirected to another picture passed for unchanged

**Found by** the tester of the clients, a model. A permalink was corrected to an older file, and the wrong picture stayed, even with `--force`.

**Cause.** One address's conditions were sent to every address of the chain.

**Fix.** They are saved with a hash of their address, and sent only there. `--force` sends none.

**Cost.** A link that redirects to a newly signed address each time is fetched each time. To ignore the query would confuse `?id=1` with `?id=2`.

**Test.** `test_a_link_that_leads_elsewhere_is_fetched_again`, which failed before.
