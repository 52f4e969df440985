# Publishing an unchanged `list --csv` trimmed texts

**Found by** the fixer of the manifest's reader, a model. A title that began or ended with a space, or had a carriage return, was overwritten without it.

**Cause.** The reader drops surrounding space and unifies line endings, as typed sheets need, and the writer did not allow for that. Undo files have the same writer.

**Fix.** The [word joiner that guards formulas](formula-after-a-separator.md) guards these too.

**Cost.** Other programs see that character in such texts.

**Test.** `Csv.ReadsEveryCellAsItWasWritten` tries 100,000 texts. `test_no_separator_makes_a_formula_of_a_text_and_a_manifest_gives_it_back` has a leading space, and failed with it before.
