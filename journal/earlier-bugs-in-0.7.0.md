# Did the redesigns bring earlier bugs back?

Testers, all models, have left 156 scripts that each show one bug on real peers, through commands and HTTP alone. Each has a control, which leaves the trigger out. They are not part of the repository, whose tests play most of the same faults in the simulator.
None had run since the juries, the new writes and the new store. So we ran them against 0.6.0 (ad6085a2) and 0.7.0 (d6004161), up to eleven at a time on three cores that were shared with compilers.

## Results

No script that passes with 0.6.0 fails with 0.7.0.

| subject | scripts | pass with 0.6.0 | with 0.7.0 |
| --- | --- | --- | --- |
| syncs and commands | 33 | 33 | 33 |
| users' reports on manifests, IIIF, backups and Python | 8 | 0 | 8 |
| picture files and clients' input | 11 | 10, and one was not run | 11 |
| members and orders | 17 | 17 | 17 |
| racing writes and frozen machines | 17 | 17 | 17 |
| `recover`, hand-ins and backups | 24 | 24 | 24 |
| suspicions from reading the code | 24 | 24 | 24 |
| votes and copies | 13 | 3 | 7 |
| networks of 100 to 200 peers | 9 | 5 | 9 |

The eight that now pass in the last two rows are those of [the right machines](right-machines.md). Outside the last row the controls pass too, but for one in an emulator, which was not run.

At 61d2d9d2, 148 of those 150 ran again on two cores, and all passed, as did the controls of the users' reports. The emulator's and one of the large networks were left out for time.

These six fail alike in both versions. Each has a line in the known issues, and a test that is expected to fail.

| bug | with 0.7.0 |
| --- | --- |
| [A clean stop is forgotten](bugs/clean-stop-is-forgotten.md) after a second restart | no search is complete after 80 s |
| The same, once the peer has lost its vote | none after 90 s |
| [One full disk among three](bugs/full-disk-among-three-stops-searches.md) | none after 70 s |
| [A full holder is not taken back](bugs/full-holder-is-not-taken-back.md) | 4 of 48 removals are `busy` |
| [A copied folder never stops](bugs/copied-folder-never-stops.md) | both run after 70 s |
| [Tombstones never expire](bugs/tombstones-never-expire.md) | 632 kB in each store after 75 hours |

## Scripts that the redesigns had blunted

A pass proves little if the script no longer reaches its trigger. We compared what the scripts that play faults print with both versions, and replaced four. The table above counts the replacements.

| script | what had changed | the replacement | it fails with |
| --- | --- | --- | --- |
| [A machine is lost during a move](bugs/one-machine-gets-a-fourth-vote.md) | It waited for epoch 2, but a founding now begins at 256 | waits for the epoch after the founding's | 0.6.0, in 3 of 3 runs |
| The same, [a night among 60 laptops](bugs/ranges-see-only-their-neighbours.md), and three crashes beside a laptop | They passed within 0.2 s of the fault, while holders still had their leases, so a lost quorum might not have shown | waits 15 s, keeps the same limit for reads, and then needs 100 publishes too | 0.6.0, in one run each |
| [Backing out beside a mute holder](bugs/backing-out-loses-the-thumbnail.md) | It needs replacements that fail. Given 1.2 s, four or more of its twelve now take effect, and in 4 of 16 runs all did | gives them 0.3 s, and all twelve fail again | f5658c8b, which had the bug, in 3 of 3 runs |

The first of these met no fitting move in one of its runs, and then has no verdict.

## Layouts that nobody chose

The fix for the right machines was written with its eight scripts in view. So we also drew 28 networks at random. Seven or nine peers found one, and up to 75 more on three machines and 40 laptops join.
Then the laptops go off or a machine is lost, in calm or during the moves. From 15 s later, batches of 100 reads, 30 publishes and 100 searches must each succeed whole.

25 passed. In the other three every read succeeded, but no batch of searches was whole, and in one no batch of publishes. We suspected the repairs, but it was the crowded cores:

- Run one at a time, two passed. The third, of 97 peers, failed once more beside other work, and passed when the computer's load had fallen by a third.
- We then ran two of them three times at once on the three cores: as they were, with no fault, and with 0.6.0. All six failed likewise. Every failed search there was `busy` or `partial`, and no complete answer lacked its image.

A second reader found the three replacements for replication stricter than their originals. The shorter deadline of the one for records only changes its set-up.
