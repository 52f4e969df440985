# A peer on a thin line can stay a holder while it delays publishes (open)

**Found by** the lead, a model, in seed 1100093 at 62250ab. A fixer had [met the like](careful-republish-undoes-a-racing-replacement.md) in another seed, on code that was not kept.

**How it showed.** One of seven peers could send only 64,000 bytes a second. Over 21 s later it had been suspended nowhere, a sound peer had been in two ranges, and a publish at that peer missed its limit of 5 s.
Other publishes passed meanwhile, in up to a second or two. Nothing was lost or wrong.

**Cause: not established for that seed,** which now draws other faults. [Three others](#a-first-holder-behind-a-short-queue) were traced. Both cases came after [strikes began to need a probe](bad-machine-after-a-death.md), which delays some verdicts, so that fix may be the cause.
A seed cannot tell, since taking the fix out draws other faults. We kept it, because without it a bad line gets sound peers suspended.

**No fix was tried.** It was found too late to test one.

**Test.** `seed_of_a_thin_line` in CTest replays the seed, and counts as skipped if it fails in this way. So does `seed_of_a_first_holders_thin_line`, with seed 4001703.

**One case traced,** seed 55 of `--uneven --only-slowness`. A line of 32 kB a second carried its load for 23 s without one strike. Once it filled, the peer was found slow within 2 s, and its first ranges had suspended it after 3 s.
A publish that had begun a second before missed its limit. So there the verdict was not late: nothing shows a thin line until it is full.

## A first holder behind a short queue

A fixer, a model, traced seeds 4001703 and 2000626 at 32ec7dba, and 2002506 at a4ab321d. Their lines sent 32 or 64 kB a second, and carried the load for 14 to 27 s before they filled.

| seed | heartbeats took | the slow peer's batches | it was suspended |
| --- | --- | --- | --- |
| 4001703 | about 160 ms | timed out after 6 s, to all three other holders | nowhere |
| 2000626 | 230 to 470 ms | likewise | only in ranges that another led |
| 2002506 | 270 to 640 ms | took up to 2.2 s, as far as we looked | 2 s after the publish began, in 11 of its 13 ranges. It led one of the other two |

**Cause.** A full line drops what does not fit its queue. If that queue is shorter than the half second of a strike, a heartbeat that passes is never late, and few are lost. So the others count hardly any strikes on the line.
The batches are lost, but only a first holder times those, and it blames those that it sends to. If all of them are late, nobody is slow. The writers that wait 6 s for it count nothing.
Seed 2002506 lay just at that half second, so there the verdict came, but too late.

**Not tried.** A first holder whose batches reach nobody could hand the lead to the next holder. In an overload all batches are late too, so that needs the stress rows on many seeds.

**Tracing a seed.** Each reading of a peer's clock costs simulated time, and each log line prompts a check. So a trace that does either draws another run, unless the simulator is told to ignore it.
