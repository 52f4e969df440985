# A large machine that is cut off acknowledges writes with all copies on itself

**Found by** a tester, a model, as a suspicion. A fixer, a model, showed it in the simulator. It was not run on real peers.

**How it showed.** Five peers shared a machine, and two had one each. With the large machine cut off from both, its peers acknowledged writes that were stored nowhere else, though all three machines were up.
The same happened at a loss of 70% and at a delay of 3 s each way, but not at 50% or 1.5 s. Losing that machine before the copies have spread again would lose those writes.

**Cause.** Writes need a second machine only [while the directory lists live peers on three](K4-all-copies-on-one-machine.md). The large machine has the quorum of every range, and finds the other two gone.

**Why it stayed open at first.** No fix was tried, because two of the guarantees conflict here. One says that seven peers work through two crashes, with no operator. The other says that no write is saved on one machine while three are up.
The five peers see the same silence in both cases, so they must either acknowledge in both or refuse in both. Refusing would stop every network that has lost its other machines.
The four promises hold: each such write is on three live peers.

**Fix.** They now refuse in both, once the network has had three machines that stay up: see [the floor](../floor.md). The guarantee on crashes gives way, since `busy` can be undone and a loss cannot.

**Tests.** `Spread.ALargeMachineThatIsCutOffSavesNoWriteAlone`, which was an expected failure, and on real peers `test_a_machine_that_is_cut_off_answers_searches_and_saves_nothing`.
