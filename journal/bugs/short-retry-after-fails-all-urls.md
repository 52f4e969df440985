# A `Retry-After` of 2 s failed all remaining URLs

**Found by** the tester of the sync's fixes, a model. A server was busy for five seconds, and all its 100 URLs failed. Without the header, 64 did. No release had this.

**Cause.** A request gave up its turn while it slept, so all workers spent their tries in the same seconds. A third try then marked the server as absent, however briefly, which failed the whole queue in an instant.

**Fix.** A request that waits keeps one of its server's six turns, and frees only the line that other servers need. A short wait marks the server as absent only after a minute of failures. Now 94 of the 100 are published, with the header or without.

**Cost.** A server that stays busy holds up a sync for longer: a minute or two if it names a wait, and else 3 s for every six URLs.

**Test.** `test_a_brief_outage_fails_only_the_urls_that_were_under_way`, which failed before. No test waits out the minute.
