# A manifest lost its last letter

**Found by** the tester of the clients, a model.

**How it showed.** With `--encoding windows-1255` or `windows-1258` and no line break at the manifest's end, the last cell lacked its last letter: "Café in Hano". The exit code was 0.

**Cause.** iconv holds back a letter of these encodings until it sees whether an accent follows, and nobody told it that the text had ended.

**Fix.** The converter is flushed, and a failure of that refuses the manifest. File names in an older encoding go through the same function, which is the only use of iconv.

**Tests.** `test_the_last_letter_needs_no_line_break_after_it` in `tests/system/test_manifests.py`. Both cases failed before the fix.

**Cost.** None in formats or protocol.
