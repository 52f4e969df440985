# Tests failed now and then on a loaded machine (not seen again on two cores)

**Found by** the project's own runs. The short promise check had [failed beside other jobs](../review.md#after-the-dht-was-reshaped), and once with `pytest -n 2` on two cores. That was put down to starvation, and not traced.

**What ran.** Each suite ran once, pinned to two cores of a machine whose other 30 were often busy. Jobs of idle priority shared the two at times.

| commit | command | time | result |
| --- | --- | --- | --- |
| dfaaf1e | `pytest --dist loadfile --numprocesses 0`, as in `make test JOBS=2` | 22 min | 458 passed, 1 expected failure, **1 failed** |
| dfaaf1e | `ctest -j 2`, likewise | 14 min | 84 passed, 1 expected failure, **1 failed** |
| e54a836 | `pytest tests/system --numprocesses 6` | 26 min | 321 passed, 14 expected failures, 2 passed that are marked as failing sometimes, 7 skipped |

The seven that were skipped need more cores. The short promise check and the loads of sixteen peers passed.

**The two failures** were bugs of the system. Both had been found on more cores too.

- `test_a_withdrawn_thumbnail_returns_only_by_force`: a rescan was [taken for rot](unseen-damage-replaces-the-sound-picture.md), since repeated rows cancel in a parity. 190403d fixed that. At 8d523e8 the 16 tests of its file passed on the same two cores.
- `uneven_seeds`: in seed 14 a peer never became ready. At 8d523e8 that seed was traced to [a forgotten mark](full-disks-forget-a-mark.md), which is **open**. The run at dfaaf1e was not traced by itself.

**Processes.** With `JOBS=2`, `make test` asks pytest for 0 workers, which means that it runs the tests itself, one at a time. `make test-system` asks for 1. Its tests took 139 minutes in all, so expect over two hours.
We ran six at once to get through them, which loads the cores more. One such run is too little to make that the default, so the Makefile stays as it is.

**What this does not show.** One run of each cannot rule out a rare failure. The earlier failures were not reproduced, so their cause is still not known. [Later runs on saturated cores](tests-take-a-wait-for-a-core-for-a-fault.md) did fail the promise check, by refusals for overload. Commits after those in the table have not run on two cores.

**Cost.** None, since neither the system nor a test was changed for this.
