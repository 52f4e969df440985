# A test of full stores failed now and then, and CI refused the work for it

**Found by** CI, on a commit that had just passed the same run. `test_the_old_image_stays_though_a_holder_had_begun_to_finish[busy_at_full_stores]` failed in its set-up, at "both were listed".

The test fills four stores, lets a replacement fail there, and backs out of it 30 s later. That line had two conditions, so the output did not say whether the old image had gone or the removal had counted wrongly.

**Trace.** We played the set-up 60 times, and recorded both listings and each peer's room every second.

| outcome | runs |
| --- | --- |
| `busy`, both images listed after 30 s, and the removal counted 1 | 55 |
| `busy`, and after about 20 s a holder finished the replacement. The new image had three copies and the old title | 3 |
| the replacement was saved at once | 2 |

So the system was right, and the test had two faults.

1. **It assumed that full stores stay full.** The test's other case already knew better, and so did the next test in its file. Only this case was left out of the rule, by a condition on its name.
2. **It assumed that the first peer fills.** In each of the 58 runs that were watched, three peers were full and one had about 1.8 MB of room, and any of the four could be that one. The set-up waited until the peer that it asked had no room. If the other three fill first, all writes are refused and that never happens. This showed once in 96 runs, after the first fault had been mended.

**Fix.** In both cases a finished replacement must have three copies and the old title, and the test then begins again. The stores count as full when publishes are refused for full disks and fewer than three holders have room.
No limit, wait or workload changed. The count of the removal is now an assertion.

**Test.** Each case then passed 48 of 48 runs, and the next test 30 of 30, at load averages of 70 to 240. Five runs of the first case began again once, and none of the second. Five misses in a row fail it.

That change missed a caller in `test_racing_removals.py`, which a fixer's run of the whole stage caught. A [second reader](../changed-tests.md#the-last-changes-before-060) added that one of the two images must be there before a run counts as a miss.

**Wrong guesses.** The last change to this test had made it stricter, and had had no second reader, so we suspected that first. It had no part. [An earlier hunt](tests-take-a-wait-for-a-core-for-a-fault.md) had put this file's failures down to starved cores, and added the very check that caused the second fault.
A failure in 1 run of 20 survives a few green runs of CI easily: three in a row pass 86% of the time. Only repeating the one test finds it.
