# Two peers on copies of one folder displace each other for ever

Found by the lead, a model, who tried the assumption "one data folder runs in one place at a time" while going through the
[doubts about the promises](../doubts-about-the-promises.md). 9d7d5af has it too.

**How it showed.** A peer's folder was copied, as cloning a virtual machine does, and both were started. In 50 s the ranges
reached epochs from 50 to 150. The health went back and forth between all three states, and named no cause. In 20 rounds of
publishes, removals and searches at every peer, no answer was wrong.

**Cause.** Both runs have one id. Each takes the other for an earlier run of itself, outbids it in the directory, and has
itself readmitted.

**Fix.** A peer that hears a claim of another run with its id asks that run for its age, and exits with the code 4 if it is
the younger. The service does not restart on that code, since each start would displace the older run for a second. Two runs
that began within a round trip of each other may both exit. The wire has one new method, 76.

**A gap in that fix.** The tester of the fixes, a model, started the holder after a client on a copy of its folder, and both ran on. A client has no row, so the
holder never hears of it. A client now gives way whatever its age. Two clients disturb nobody.

**Options that lost.** Letting the newer run win, as after a restart: the original has the newer disk, and its operator did nothing.
Writing the machine's id into the folder: it would refuse a folder that was moved, which is allowed, and clones often share that id.

**Test.** `test_a_copy_of_a_running_folder_says_so_and_stops` in `tests/system/test_restarts_of_all.py`, for a holder and a client. Both failed on 9d7d5af and 7b15b5b, and the case of the gap on 134f4d3.

**Cost.** One more call when a peer hears of another run with its id. It was not measured.
