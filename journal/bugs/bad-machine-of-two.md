# On two machines, two holders behind one bad line go on serving, and publishes stay busy

**Fixed. Found by** the tester of the fix for [a bad line after a death](bad-machine-after-a-death.md), a model. The build before that fix has it too.

**How it showed.** Three or four peers run on machine a and two on b, under publishes. Then b's line loses datagrams of over 1,100 bytes.
After 40 s both peers of b still served 3 to 15 of the 16 ranges, and all 10 publishes at a were `busy`. The other ranges had gone to a alone.
It failed in 6 of the tester's 12 runs, and in 11 of 12 before that fix. Two runs with one peer on b passed. A network of three machines comes to the same once its third has died.

**Likely cause, from reading the code.** `is_late` needs every other holder to blame the line, and the two on b vouch for each other. `is_shown_late` needs two references outside the judge's machine, and a has none.
That leaves a first holder's strikes for batches, which convict in only some ranges.

**Fix.** Two judges on other machines can now convict a holder for its line without its neighbours on the machine. With two machines no probe tells which end is at fault, so the one with most votes prevails.
It is the only one that could decide an epoch alone. A floor of two machines still keeps the last holder elsewhere.

**A wrong first try** also counted the accused's own strikes against those judges, as the full jury does. Two machines 400 ms away then convicted twelve sound peers in turn:
`Spread.MachinesThatAreFarEnoughToBeSlow…` reached epoch 139, where it allows 20.

**Tests.** Four rows of `Verdict.FollowsEachRule`, and the second of `tests/system/test_bad_lines.py`, which had failed in 5 runs of 5, and now passed in 4 of 4.
