# `recover` shut out a survivor that missed one call

**Found by** the tester of recoveries, a model. Two of seven peers survived a power cut, and one was paused for 3.5 s as `recover` began.
The command succeeded and named nobody, but the paused peer was turned away. In 4 of 4 runs, 35 to 43 of 60 images remained.

**Cause.** The muster called each address once, for 3 s. By reading, that can even be a single datagram, once calls to the dead have used up the account that pays for resends.

CI once failed `test_recover_keeps_what_a_running_survivor_holds[dropped]` with 41 of 60 images, which is what one disk holds (36 to 45 in eight of our runs).
We could not repeat that without a fault: version 0.5.0 passed 96 of 96 runs, eight at a time on four cores. So a missed call is the likeliest cause, and not a proven one.
[Two survivors that had not met](recover-misses-a-survivor-that-it-only-remembers.md) would look the same.

**Fix.** The silent get a new call each second, also while the surveys run. A peer that is listed as live gets 12 s of silence in all. If one answers, the diagnosis is made again with it.
The command prints how many peers took part, and the addresses at which nobody answered.

| other option | why not |
| --- | --- |
| Wait 15 s for everybody | Every recovery has dead peers, so all would take 18 s instead of 6 |
| Leave repeats within a call to the transport | We tried that first. A survivor that paused for 7 s then once missed its invitation, probably for want of resends |
| Refuse while an absent peer is listed as live | After a large loss, the dead stay listed for minutes |
| Note in the transport when each address was last heard | It is exact, but adds work to every datagram |

**Cost.** A recovery takes about 12 s instead of 6 if a dead peer is still listed as live, and heartbeats have not shown its silence. A peer that is silent for longer still counts as dead.

**Test.** `BrieflySilentSurvivor.IsNotShutOut`.

**Expected to fail.** `ForcedRecovery.TakesInASurvivorThatIsSilentForHalfAMinute`.
