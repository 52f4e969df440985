# `recover` skipped ranges whose three voters had to agree

**Found by** a tester of the fixes, a model. After two deaths of four, a minute apart, publishes stayed busy and `recover` rebuilt nothing.

**Cause.** Two fixes met. The [muster](range-without-members-cannot-be-recovered.md) took a lease for proof of a quorum, and [three leftover voters](two-old-disks-fork-the-network.md) now decide only all together, while two still give a lease.

**Fix.** Such ranges are always surveyed.

**Cost.** `recover` also surveys such ranges when they are sound. Not measured.

**Tests.** `ForcedRecovery.RebuildsRangesThatStillHaveLeasesButCanDecideNothing`, which I saw fail without the fix, and `tests/system/test_lineages.py`.
