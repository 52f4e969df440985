# On a slow line, Python lost the peer's refusal

**Found by** the tester of plain use, a model.

**How it showed.** It raised `BrokenPipeError` in place of trying `busy` again.

**Cause.** The peer closes a refused upload after some seconds, and the client read no answer after a failed write.

**Fix.** It reads the answer all the same, as the commands do.

**Cost.** None.

**Test.** `tests/end_to_end/test_lost_answers.py`: `test_python_reads_a_refusal_that_cuts_its_upload_short`. It failed before the fix.
