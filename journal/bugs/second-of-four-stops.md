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

**Nor can those three outlive a death, as a network founded with three does.** Compare two pasts, in which `d` has been silent for a minute.

1. `a`, `b` and `c` lose power, and return on their own disks.
2. `c` stops. `a` and `b`, which have not restarted, admit a newcomer, and writes are acknowledged. Later they return on backups from just before `c` stopped, `c` returns on its own disk, and the newcomer is late.

The three have the same disks and hear the same in both. So either they stop in the first, or `a` and `b` may not go on in the second. It makes no difference who the newcomer is, or how long they wait.
A network founded with three does both only because it promises nothing with two old disks. This one has four members, and nobody can know that `d` is dead. The model `without_UNANIMITY` is the second past.

| rejected, by reasoning | why |
| --- | --- |
| Two unrestarted voters may decide, and three restarted ones may not | It is safe, but each power cut would need an operator. After a second death an operator must act anyway, since two peers save no write |
| After an hour without `d`, the range counts as one of three | That only takes back the promise on two old disks |

So `recover` is the way out, and it reads both disks that are left.

**In the simulator** this state ended about 2% of the wide seeds. We replayed all six that were known at their own commits (410192 and 410207 at 70e7f80; 430084, 430107, 430111 and 430126 at 0f5ffee).
In each, a death had left three peers, and the episode `leave` then killed one more. The episode was wrong to expect the network to work through that. It now runs `recover` if three peers are left of more
and a range is `unanimous`, and then requires the same full recovery with nothing lost. Any other stop still fails the seed. 430084 and 430126 failed before that change, and pass with it.

**Cost.** None that we know of. A decision with half of the voters unrestarted adds no mark to the lineage.

**Tests.** The model `voting -DVOTERS=4`, which breaks with `ONE_RESTARTED` or `RUNS_KNOWN_BEFORE` left out. `Quorum.OfAnEvenNumberMayHaveOneRestartedVoterThatWasKnown`, `Voters.OneOfFourMayStopWhileAnotherIsOffForHalfAMinute`,
and `test_three_of_four_take_writes_whichever_was_off`, whose case of 60 s is expected to fail. `test_a_recovery_loses_nothing_after_two_of_four_have_died_in_turn` takes the way out on real peers.
`test_a_newcomer_restores_writes_after_two_of_four_have_died_in_turn` tries to do without it, and is expected to fail.
I saw the test in `Voters` fail on the code before the fix.
