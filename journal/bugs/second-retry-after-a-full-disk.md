# After a full disk is freed, the store can need a second retry (open, not traced)

**Found by** a tester, a model: the store took writes again after up to 16 s, though it retries every 8 s.

**Likely cause,** by reading only. A retry whose flush fails never syncs its new log, so the log does not learn that its appends failed. `WriteLog::start_file` keeps that file among the unsynced ones,
and the first retry with room fails on it.

**Not tried:** forgetting the abandoned log when a retry begins. That touches what a sync vouches for, and would gain 8 s.

**Cost.** None, since nothing was changed. There is no test.
