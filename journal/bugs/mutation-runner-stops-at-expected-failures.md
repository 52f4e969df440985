# The mutations could not run once a test of their suites was an expected failure

**Found by** the lead, a model, when it ran them all.

**How it showed.** The runner stopped before the first mutation, and said that a sound test "fails without any mutation". One mutation, `lease-ignores-drift`, also no longer compiled.

**Cause.** The runner passed `--gtest_break_on_failure`, which also traps inside `EXPECT_NONFATAL_FAILURE`. The mutation changed a constant that a later `static_assert` guards.
CI checks only that each edit applies, so it saw neither.

**Fix.** The flag is gone, so a failing test runs to its end. The mutation now changes the line that uses the constant.

**Cost.** A mutation that makes an expected failure pass counts as noticed, so read the name of the test that noticed it.

**Test.** None in CI. `Notes.OfFormerRangesStopAtOneForEachRangeOfTheRing` ends with SIGTRAP under the flag, and passes without it.
