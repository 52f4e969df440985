# A manifest in two encodings was published with garbled texts

**Found by** a tester of the clients, a model, in an earlier attempt whose code was lost. The fixer, a model, reproduced it.

**How it showed.** A sheet with rows in UTF-8 and in windows-1252 was refused as UTF-8, with the advice to give `--encoding`. With that, "Café" was published as "CafÃ©".

**Cause.** Only the whole file was checked for being UTF-8.

**Fix.** Each line is, and the first is named. Much passes for UTF-8 by chance, so a line counts only with an accent in a Latin word, a dash or quotation mark, or two characters of three bytes.
In an encoding of one byte, so do three other characters, or a sign such as "©".

**A regression,** found by the tester of the clients' fixes, a model. At first any cell that was valid UTF-8 counted, which refused sound sheets for "JOSÉ’S BAR" or "RÓŻA".

**What cannot be told.** Two encodings within one line, two older encodings in one sheet, and a line in UTF-8 that has none of those signs. The last has an expected failure.

**Tests.** `test_rows_in_two_encodings_are_refused` in `tests/system/test_manifests.py`. Three cases failed without the fix, three more with its first form, and two are controls.

**Cost.** A sound sheet is refused if a line has those signs by chance. The message names the line, and saving the sheet as UTF-8 ends that.
The last tester of the clients, a model, found such lines in five encodings, as "PĂŞUNE" in windows-1250 and "AMANHÃ…" in windows-1252. They are valid UTF-8 too, and a looser rule would garble more, so the refusal stays, with an expected failure.

**Outcome.** The guess is deleted. Its three forms each either garbled a line or refused a sound one with no way past, because the bytes do fit both readings.
Now every line beyond ASCII that is valid UTF-8 is refused, with both readings in the message, and `--only-encoding` is the user's word for the sheet. Four sound sheets of the tests that passed before now need it. Two older encodings in one sheet still cannot be told.
"Dvořák" in windows-1250 has the bytes of "Dvoøák" in windows-1252, so only a guess at the language could refuse it. `test_rows_in_two_older_encodings_are_not_garbled` is expected to fail.
