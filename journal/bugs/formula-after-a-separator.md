# A stranger's title became a formula in a spreadsheet that split at semicolons

**Found by** the tester of suspected bugs, a model. LibreOffice computed the second line of a title in `copies --csv`.

**Cause.** Only a text's first character was guarded. With another separator our quotes enclose no cell, so cells begin within the text.

**Fix.** A word joiner (U+2060) follows each semicolon, bar, tab or line break that leads to `=`, `+`, `-` or `@`, and the manifest's reader takes it out. A space would not do: the reader would then change a user's own "cold; -5 degrees".

**Cost.** Other programs that read such a table get that invisible character. `--json` has the exact texts.

**Test.** `test_no_separator_makes_a_formula_of_a_text_and_a_manifest_gives_it_back`, which failed before.
