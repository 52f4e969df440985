# A full store passed --max-disk while a checkpoint was slow

**Found by** the fixer of tests that fail now and then, a model, by repeating the tests on real peers.

**How it showed.** `test_a_store_keeps_within_max_disk` failed once in four runs on busy cores: a store of 10MB had 10,316,335 bytes for a moment, as its images were all removed. It passed the next 40 runs, on emptier cores.
A copy of the test that paused the peer before it added up the files saw 10,280,631, so the sampling was not at fault.

**Cause.** A checkpoint's plan holds on to every segment of the lists that it flushes, since it must know which rows its tombstones hide. A file is removed only when nobody holds it.
So merges beside a checkpoint wrote their copies and gave nothing back. A list of the files, taken every 10 ms, showed about ten merges in a row beside one checkpoint of 0.4 s, and then 3 MB going at once.
Checkpoints are built by threads of low priority, so one can be that slow on a busy machine.

**Fix.** Above 90.6% of the limit, merges wait for the checkpoint that is under way. Each checkpoint's end still starts one merge, so a store under steady removals goes on shrinking. If the checkpoint fails, the compactor's timer starts them.

**Wrong guess.** The tombstones of all postings take about as much as the last eighth of the limit, so we first took this for the [known excess of small entries](store-passes-max-disk.md), which has no small fix. The list of files showed otherwise.

**Not taken.** A checkpoint could let go of the segments once its own are written. But it was that writing which was slow.

**Cost.** A store that is nearly at its limit gives room back later, by at most the rest of a checkpoint and one review of about 2 s. Other stores are not affected.

**Test.** `SmallStore.KeepsWithinItsLimitWhileACheckpointIsSlow` holds a checkpoint's job back for 30 s. Without the fix its three stores passed their limits by 38 to 39%.

On real peers the old program failed the test in 1 of 84 runs, and the new one, beside it, in 0 of 84. Alone that proves little. A probe that removes in the same way, 20 at once on ten cores, saw the old program pass the limit in 3 of 40 runs, and a first form of the fix in 0 of 120, with less other load.
