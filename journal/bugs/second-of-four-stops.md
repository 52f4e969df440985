# Of four peers, one came back just after another had stopped, and writes waited (fixed for absences under 45 s)

**Found by** a tester of the fixes, a model. `d` is off for 35 s, `c` stops, and `d` starts again. Three peers ran and took no writes, where build 9d7d5af did. The fix of
[two old disks that forked the network](two-old-disks-fork-the-network.md) caused it.

**Cause.** The range still had four voters, of which only two had not restarted. That is no majority, and a quorum with restarted voters took all four.

**Fix.** Two majorities of an even number share two voters. So a majority of four or six may include one voter that has restarted on its own disk: whatever that one has forgotten, the other shared voter remembers.

**A first rule that the model broke.** Two proposers' phases can overlap. One voter promises to the second, restarts on an old disk, and accepts from the first. Another accepts from the first, restarts on an old
disk, and promises to the second. Each quorum has one restarted voter, and two values are decided. So a restarted run counts only if it had answered the proposer's survey before the phase began.
Then each of the two restarts would have to come before the other.

To keep the model small enough, it no longer has restarts that lose nothing, which only weaken a vote.

**No fix is possible after 45 s,** when three voters are left. `a`, `b` and `c` must then be able to restart together. If `a` and `b` could also decide with `d`, both could return on old disks and decide that epoch again with `c`.
Keeping four voters for good would serve this case, but stop every network of four that has lost one peer at its next upgrade or power cut.

**Cost.** None that we know of. A decision with half of the voters unrestarted adds no mark to the lineage.

**Tests.** The model `voting -DVOTERS=4`, which breaks with `ONE_RESTARTED` or `RUNS_KNOWN_BEFORE` left out. `Quorum.OfAnEvenNumberMayHaveOneRestartedVoterThatWasKnown`, `Voters.OneOfFourMayStopWhileAnotherIsOffForHalfAMinute`,
and `test_three_of_four_take_writes_whichever_was_off`, whose case of 60 s is expected to fail.
I saw the test in `Voters` fail on the code before the fix.
