# `--json` printed nothing for most errors

**Found by** the tester of the clients, a model.

**How it showed.** Standard output was empty after `busy`, `unauthorized`, no answer or a refused manifest.

**Cause.** Only the errors of one file had a code.

**Fix.** Every error is printed with a code, mistakes on the command line too. A batch that stops adds `error` and `message` to its one
value.

**Cost.** None.

**Test.** `tests/end_to_end/test_lost_answers.py`: `test_json_is_printed_for_every_error`. It failed before the fix.
