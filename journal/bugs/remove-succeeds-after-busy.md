# After one `busy`, removing nothing succeeded

**Found by** the tester of the clients, a model.

**How it showed.** `mosaic remove` said "is no longer listed" of a picture that still was.

**Cause.** Any repeated request was taken for one whose earlier try had removed something.

**Fix.** The command reads what is listed before it removes. A repeated removal succeeds only if something was listed then, or the last try
found something.

**Cost.** One read before each removal.

**Test.** `tests/end_to_end/test_lost_answers.py`: `test_a_removal_of_nothing_fails_after_busy_too`. It failed before the fix.
