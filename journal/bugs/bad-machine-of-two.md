# On two machines, two holders behind one bad line go on serving, and publishes stay busy

**Open. Found by** the tester of the fix for [a bad line after a death](bad-machine-after-a-death.md), a model. The build before that fix has it too.

**How it showed.** Three or four peers run on machine a and two on b, under publishes. Then b's line loses datagrams of over 1,100 bytes.
After 40 s both peers of b still served 3 to 15 of the 16 ranges, and all 10 publishes at a were `busy`. The other ranges had gone to a alone.
It failed in 6 of the tester's 12 runs, and in 11 of 12 before that fix. Two runs with one peer on b passed. A network of three machines comes to the same once its third has died.

**Likely cause, from reading the code.** `is_late` needs every other holder to blame the line, and the two on b vouch for each other. `is_shown_late` needs two references outside the judge's machine, and a has none.
That leaves a first holder's strikes for batches, which convict in only some ranges.

**No fix was tried.** With two machines, no probe tells which end of the path is at fault. A rule would have to choose a side, such as the one with more peers, and that changes who may be left with all the copies.

**Test.** The second of `tests/bugs/test_bad_machine_of_two.py`, a shortened form of the tester's script, is an expected failure. It may pass. It failed in our 5 runs, and passed in one with a sound line.
