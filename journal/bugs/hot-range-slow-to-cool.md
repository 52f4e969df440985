# A hot range seemed not to have cooled after two minutes (probably the test's fault)

**Found by** the lead, a model, once, in CI at 72f24ea. In `test_a_hot_range_that_cools_keeps_all_three_machines` the reads fell to 3.2 a second for each holder, and 120 s later the range still had over half of its holders.
That miss was then made an expected failure, which would have excused a range that never cools.

**Likely cause,** by reading only, since the logs were not kept. The test took whichever range had most holders for the hot one, and counted them while they were changing. Its readers also waited for peers that
were starting, which could let the range cool too soon. With a count that is too low, the reads that are left can rightly need over half of those holders.

**Fix.** The test follows the popular image's range, counts its holders once they are steady, and reads only at peers that run. The assertion is strict again, with the same limits.

**Measured.** It passed 4 of 4 runs on four cores of a busy machine. Each time the range went from 32 holders to 6 or 7 within a minute. The miss itself was not reproduced.

**A failed attempt** read the image's key in the wrong byte order, watched a cold range, and passed without testing anything.

**Cost.** None, since the system was not changed.
