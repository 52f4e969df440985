# Two bulk loads starved the promise check in CI

**Found by** CI, in two of three runs. `test_promises_hold_through_crashes_pauses_and_bad_disks` waited 120 s in vain for publishes to return. No answer was wrong.
We put the first failure down to other work on the machine, but the second had none.

**Cause**, by inference. Its record shows a median search of about 0.5 s, and publishes refused for overload. Alone, the test passes in 190 s, and its peers took about as much CPU as those of 0.5.0 in two short runs.
The longest tests start first, so its six cores also had both cases of `test_sixteen_peers_take_ten_thousand_images…`. Those took 155 and 212 s in the failing run, and 120 and 158 s in the passing one.
[Confirmed searches](../confirming-again.md) have probably lengthened them.

**Fix.** The two loads run in a stage of their own. No test's limits or workload changed, but the check now has less crowded cores.
