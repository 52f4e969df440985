# A line break without quotes published half of a manifest's row

**Found by** the tester of the clients, a model.

**How it showed.** A title with a line break, as a database exports it, cut its row in two. The file got half of the title and the default rights, and only the second part failed.

**Cause.** A short row's missing cells count as empty, since spreadsheets leave them out.

**Fix.** The table is refused if two neighbouring rows fit into one, and only one of them names a file with a picture's ending.

**A regression and a gap,** found by the tester of the clients' fixes, a model. A short row for a picture without an ending was refused, and a second part with a comma was missed.
Now a row whose file exists is never a part, and a part need not fit if the row before it is short. A cut in the last column whose second part has a comma still cannot be told from a bad row, and fails alone.

**Tests.** `tests/system/test_manifests.py`. Five cases failed without their fix, and two are controls.

**Cost.** A note or subheading that fits into the row beside it, or follows a short one, now stops the whole table, where it failed alone.

**Open,** found by the last tester of the clients, a model. So does a row for a missing file without a picture's ending, such as `2.jgp`, after a short row. It looks just like a second part with a comma, and to accept that would publish wrong rights.
The refusal stays, and now also advises correcting the file's name. It has an expected failure.

**Outcome.** A line that names no file, and has no picture's ending, now fails together with each row that it may have been cut from, and the other rows go on. That also stops the half text of a cut in the last column.
The open test could not pass, since its table is also a cut row. Its successor requires that both lines fail and a third is published.
To fail the row before *every* such line would hit sound exports, in which objects without a picture and subheadings are common. Spreadsheets pad those to the full width, so a padded line after a full row fails alone.
