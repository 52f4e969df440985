# The commands exited with 0 when their output was lost

**Found by** the tester of the clients, a model.

**How it showed.** `mosaic list --json > FILE` on a full disk wrote nothing, and succeeded.

**Cause.** Nobody looked at the last flush.

**Fix.** `main` fails if standard output has an error.

**Cost.** None.

**Test.** `tests/end_to_end/test_lost_answers.py`: `test_output_that_cannot_be_written_is_a_failure`. It failed before the fix.
