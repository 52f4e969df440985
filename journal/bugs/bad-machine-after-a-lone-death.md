# Two peers behind a bad line get a sound holder suspended, once the third machine has died

**Open. Found by** the tester of the fix for [a bad line after a death](bad-machine-after-a-death.md), a model. The build before that fix has it too.

**How it showed.** Five peers run on machines a, a, b, b and c, under publishes. The one on c is killed, and 5 s later b's line begins to lose datagrams of over 1,100 bytes.
Each range that a, b and b served ended up served by b alone, and all 60 searches at a, from 20 to 50 s later, were partial. The tester did not look for wrong answers.
It failed in 10 of the tester's 10 runs, and in 5 of 7 with three peers on a. Two runs each passed without the death, with a sound line, and with a second peer on c.

**Cause, from reading the code.** `may_be_fault_of_judges` makes the two on b pass a probe first only if a third machine has a voter that is not suspended. The dead peer is suspended.

**Test.** The first of `tests/bugs/test_bad_machine_of_two.py`, a shortened form of the tester's script, is an expected failure. It may pass, since it depends on the placement.
