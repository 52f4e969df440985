# A removal that worked said that it found nothing

**Found by** the tester of the clients, a model.

**How it showed.** A proxy dropped an answer, and the command failed with "nothing was removed". Python returned a count of 0 after `busy`,
with no mark.

**Cause.** The command sent a request again on a broken connection without noting it. Python noted no repeats.

**Fix.** Both note every repeat. The command counts what was listed before, as in remove-succeeds-after-busy.md, and Python's `Removal` has
`at_least`.

**Cost.** None.

**Test.** `tests/end_to_end/test_lost_answers.py`: `test_a_removal_whose_first_answer_is_lost_succeeds` and
`test_python_marks_a_count_after_busy`. It failed before the fix.
