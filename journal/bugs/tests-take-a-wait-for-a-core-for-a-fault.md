# Tests failed when their peers had to wait for a core

**Found by** the fixer of tests that fail now and then, a model. CI had failed once, and its output was lost. **We do not know that any of these was that failure.** [A late tombstone](late-tombstone-undoes-a-backing-out.md), found afterwards, is likelier.

**What ran.** The tests of a2ceed9 on seven cores, 16 to 60 at once. That is several times the load of CI, and at times the cores were saturated.

| tests | runs | failed |
| --- | --- | --- |
| `tests/system`, nearly all, once in order and in part again shuffled | 1,030 | 4 |
| those of recoveries, restores and full disks on lone machines, six times each | 552 | 0 |
| those of races, bad lines, stalls and limits, five times each | 620 | 21 |
| the Python tests of `make test`, twice at once beside the last row | 942 | 4 |

Samples taken around the failures had the cores over 80% busy. None showed a loss or a wrong answer.

| test | failed, of these runs | how |
| --- | --- | --- |
| `test_limited_voters_that_a_majority_needs…` | 7 of 12 | Under 98% of the searches were complete. |
| `test_unfinished_replacements.py` | 7 of 14 | Its set-up failed. |
| `test_a_peer_whose_path_has_become_longer…`, `test_publishes_pass_beside_renames…` | 6 of 25 | `busy` |
| `test_the_loser_of_a_race…`, `test_one_broken_path…`, `test_searches_at_a_peer_with_a_stalled_disk…` | once each | `busy`, or an answer that was not complete |
| `test_a_hot_range_that_cools…` | once, and 0 of 10 with more room | The range did not become hot. |
| `test_a_peer_that_leaves…` | 1 of 7 | [a bug](leaving-peer-lets-uploads-wait.md) |
| the short promise check, and the test that reads its record | both times | Publishes were refused for overload, beside two loads of sixteen peers. |

**Causes.** A peer begins to refuse publishes once the others' queues pass 15 ms, and a wait for a core is such a queue. That is by design, but these tests allow no `busy`, and nothing kept other tests from their cores.
`test_unfinished_replacements.py` also took any `busy` for a full store, and then went on with stores that had room. One test of `test_racing_removals.py` filled them in the same way.

**Fix.** Tests with the mark `needs_prompt_cores` run at a higher priority, with all that they start. The two that fill stores wait for a refusal that names full disks, at a peer without room. No limit or workload changed.

**Measured** beside 35 busy loops on the seven cores. Without the priority 2 of 13 such tests failed, which were the two of limited voters. With it, 0 of 26 did.

**A premise that held by chance.** A whole run of CI then failed in the set-up of `test_unfinished_replacements.py`. Its coordinator dies, the stores are filled, and both images must still be listed 30 s later.
In 3 of 16 further runs the replacement had been finished by then, which is right. We did not trace whether its postings left before the kill or found room later. Such a run now checks that outcome, and is skipped.

A reviewer, a model, notes that the priority leaves the assertions as they were but eases the conditions, since those tests meet fewer chance interleavings.

**What remains.** The priority needs root, as these tests do anyway. It does nothing for a slow disk, or against other sessions of the kernel's scheduler. The promise check is unchanged, since `make test` gives each worker eight cores.

**Cost.** None to the system.

## A second hunt, before 0.6.0

We made about 4,400 runs of the Python tests on ten cores, which were often saturated. Those of faults ran four times each, five of the promise checks six times, and suspects 10 to 60 times. Most tests of `mosaic publish` in `tests/system` were left out, and so were the bulk loads and the roll of twelve peers.

| what failed | cause |
| --- | --- |
| `test_a_store_keeps_within_max_disk` | [a bug](merges-beside-a-checkpoint-pass-max-disk.md) |
| `test_a_server_goes_on_without_its_two_laptops`, 1 of 8 | Its first publish, before any fault, had one try of 2 s, on saturated cores. On free ones 200 of 200 took 0.1 s or less. It now repeats after `busy`, as other set-ups do. |
| `test_the_other_users_get_99_percent`, 4 of 8 | Several floods ran at once on five crowded cores. It is unchanged, and needs its prompt cores. |
| three tests of the page and the routes | Their second runs met the names that their first had left in a shared network. |

No strict expected failure passed. Of the tests that aim at a moment, only the one whose finisher is away missed, once in 24 runs. `test_a_survivor_may_be_away_for_a_while_during_a_recovery[4.5-pause]` had once failed under heavy load. It passed 16 of 16 runs, so that failure stays untraced.

**A wrong guess.** Several set-ups require something of the placement, such as that two voters share under half of the ring. Random ids did not change that share in 80 foundings.
