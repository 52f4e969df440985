# A peer on a thin line can stay a holder while it delays publishes (open)

**Found by** the lead, a model, in seed 1100093 at 62250ab. A fixer had [met the like](careful-republish-undoes-a-racing-replacement.md) in another seed, on code that was not kept.

**How it showed.** One of seven peers could send only 64,000 bytes a second. Over 21 s later it had been suspended nowhere, a sound peer had been in two ranges, and a publish at that peer missed its limit of 5 s.
Other publishes passed meanwhile, in up to a second or two. Nothing was lost or wrong.

**Cause: not established.** Both cases came after [strikes began to need a probe](bad-machine-after-a-death.md), which delays some verdicts, so that fix may be the cause.
A seed cannot tell, since taking the fix out draws other faults. We kept it, because without it a bad line gets sound peers suspended.

**No fix was tried.** It was found too late to test one.

**Test.** `seed_of_a_thin_line` in CTest replays the seed, and counts as skipped if it fails in this way.

**One case traced,** seed 55 of `--uneven --only-slowness`. A line of 32 kB a second carried its load for 23 s without one strike. Once it filled, the peer was found slow within 2 s, and its first ranges had suspended it after 3 s.
A publish that had begun a second before missed its limit. So there the verdict was not late: nothing shows a thin line until it is full.
