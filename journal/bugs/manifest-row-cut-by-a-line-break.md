# A line break without quotes published half of a manifest's row

**Found by** the tester of the clients, a model.

**How it showed.** A title with a line break, as a database exports it, cut its row in two. The file got half of the title and the default rights, and only the second part failed.

**Cause.** A short row's missing cells count as empty, since spreadsheets leave them out.

**Fix.** The table is refused if two neighbouring rows fit into one, and only one of them names a file with a picture's ending.

**Tests.** `tests/bugs/test_broken_rows.py`. Three cases failed without the fix, and two are controls.

**Cost.** A note or subheading that fits into the row beside it now stops the whole table, where it failed alone.
