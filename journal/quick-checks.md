# All the checks in twelve minutes

**The problem.** `.ci/run` took 1,751 s on 32 cores, as five stages in a row. Three test programs of 135 to 348 cases were one process each, and the Python tests were dealt by file.
It kept no logs, so the cause of one refused run was never found. Without the right to make namespaces, 705 cases were skipped and it passed.

**What limits it.** A peer refuses publishes once its queue is 15 ms long, and waiting for a core is such a queue. So the stages cannot simply run at once.

**The design.** `scripts/run_checks.py` builds the programs, and then gives four groups their own cores. Every gtest case and every seed is a test of its own, and the longest start first.
It reads the JUnit files afterwards. A skip for lack of root is a failure if the bugs were asked for. The tests that allow no `busy` had a higher priority before, and now have nearly idle cores instead.

| try | cores: simulated, peers, prompt bugs, waiting bugs | workers for the last three | result |
| --- | --- | --- | --- |
| 1, beside other builds | 13, 7, 4, 8 | 7, 8, 40 | The last two groups were saturated. 11 tests failed on `busy` or `partial`, and 2 because the program was relinked under them. The promise check ran three times, since its five tests share a fixture and went to three workers |
| 2, with lint after the simulator on its cores | 9, 6, 5, 12 | 6, 5, 30 | 13 min 11 s. The groups took 333, 347, 319 and 409 s, and lint 381 s more while 23 cores stood idle. The prompt cores were mostly 10 to 40% busy, and the waiting ones 30 to 45% |
| 3, with lint last on all cores | the same | the same | 10 min 25 s on a fresh clone. Chosen |

**Wrong guesses.** An estimate from reading had put clang-tidy at 30 CPU-minutes, and it takes 57. It had the tests of bugs as mostly waiting, yet 40 of them fill 8 cores.
To alternate long and short tests throughout leaves long ones queued behind each other; only the second test that a worker is dealt needs to be short.

**Not built.** One ctest for each Python test would give one scheduler for everything, but each would pay for starting Python and collecting, and ctest cannot keep groups on separate cores.

## Two tests that passed here and failed on another machine

Neither failure was the product's. The rolling upgrade wanted over 1,000 searches, at 50 a second, and a quicker machine rolled all its peers in 14 s. The restore's test looked among one peer's ranges for one
without the first peer, and random ids can give it none. One green run of 3,600 tests says little about such a test, so a test now arranges what it needs:
the roll repeats for 30 s, and the restore's test picks the widest range first and a survivor afterwards.

Running the suites beside other work to find more of them failed. At a load of 350, tests failed only because their peers starved.

The longer roll then failed with 86 `busy` answers and a median of 93 ms, beside the two tests that fill its six cores with 10,000 publishes each. It allows one miss in 1,000, so it now runs alone, with the same limits.

In the same run, a peer that thawed from a frozen clock refused every search for over two minutes, while the others served. We suspect a negative round trip. The kernel stamps arrivals by the calendar,
which had gone on, and a path's distance is the least round trip, which creeps up by only 250 ms in 30 s. The meter now ignores such samples. That comes from reading, and no test reproduces it yet.
