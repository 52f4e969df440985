# A guest's publishes wait for a deputy on a thin line

**Open.** Sending a guest's postings through a holder caused it. Before that, a guest could delete others' postings.

**Found by** the tester of the security fixes, a model. With one of five holders capped, the slowest publish took about 4 s in place of 0.2. At 30 kB a second, some ran out of time in 3 of 5 runs.

**Cause,** by reading. A guest asks another holder only if the first is silent.

**Not yet tried.** Ask a second holder after half a second.

**Test.** None.
