# After a restart of all, the health did not name an awaited witness

**Found by** the tester of the operator's tools, a model.

**How it showed.** Of five peers, the one that held nothing was not started again. The others said `unavailable`, but named only themselves.

**Cause.** `CopyCounter` looked for the awaited peers among the directory's rows. After a restart, a missing peer has a row only if a route names it, and routes name only holders.

**Fix.** An awaited peer without a row counts as lost too. It costs nothing.

**Tests.** `tests/system/test_restarts_of_all.py`, from the tester's script, which we saw fail without the fix, and `CopyCounter.ASilentPeerIsLostThoughNoRouteNamesIt`.
