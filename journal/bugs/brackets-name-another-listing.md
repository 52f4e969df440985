# An argument in square brackets removed or published something else

**Found by** the tester of plain use, a model.

**How it showed.** `remove --name "[Untitled]"` removed the listing `Untitled`, and `publish "[2019]"` published the folder `2019`.

**Cause.** CLI11 reads `[a,b]` as a list wherever an option takes several values.

**Fix.** `main` puts a NUL after such an argument, and every option of every command takes it off again.

**Rejected.** CLI11's own switch for this is the one that lets a command take several paths.

**Cost.** None.

**Test.** `tests/end_to_end/test_syncs.py`: `test_square_brackets_are_part_of_a_name`. It failed before the fix.
