# A second row of headings in another order swapped titles and rights

**Found by** the tester of plain use, a model.

**How it showed.** Two exports were joined, and the second was read by the first one's headings.

**Cause.** Only an exact repeat of the headings was recognised.

**Fix.** Any later row of headings must give the same columns, or nothing is published. A byte order mark is dropped at the start of every
row, since it would hide such a row in a joined file.

**Cost.** None.

**Test.** `tests/app/manifest_test.cpp`: `JoinsTablesOnlyIfTheirColumnsAgree`. It failed before the fix.
