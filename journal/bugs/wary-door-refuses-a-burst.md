# An idle peer refused a burst of searches for 30 s after an overload

**Found by** the tester of the fixes to searches, a model, in 3 of 3 runs with round trips of 150 ms. Of 16 searches at once, 11 to 14 were `busy`. No release had it.

**Cause.** [A new rule of the door](confirmed-searches-swamp-full-lines.md) took more than four waiting searches for a flood. We had written that down as its cost, and overlooked that service must be back in 5 s.

**Fix.** They are a flood only if their number still grows in the second half of their wait.

**Test.** `AdmissionTest.SlowSearchesBesideRefusedOnesHoldTheNextFloodBackButNoBurst`.
