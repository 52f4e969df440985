# A manifest in two encodings was published with garbled texts

**Found by** a tester of the clients, a model, in an earlier attempt whose code was lost. The fixer, a model, reproduced it.

**How it showed.** A sheet with rows in UTF-8 and in windows-1252 was refused as UTF-8, with the advice to give `--encoding`. With that, "Café" was published as "CafÃ©".

**Cause.** Only the whole file was checked for being UTF-8.

**Fix.** Each cell is, and the first is named by its line. In an encoding with characters of two bytes, many pass for UTF-8 by chance, as "图" does in GBK.
There a cell counts only if it has a longer character, or an accent within a Latin word. A German "ß" before a quotation mark never counts.

**What cannot be told.** Two encodings within one cell, two older encodings in one sheet, and rows of Greek or Cyrillic in UTF-8 within a sheet of Chinese, Japanese or Korean.

**Tests.** `test_rows_in_two_encodings_are_refused` in `tests/bugs/test_manifest_encodings.py`. Three cases failed without the fix, and two are controls.

**Cost.** A sound sheet is refused if a cell passes for UTF-8 by chance, as "CAFÉ…" does. Saving it as UTF-8 ends that.
