# Pasting a title replaced the chosen files with the clipboard's picture

**Found by** the tester of plain use, a model.

**How it showed.** A spreadsheet's cell was pasted into "Title", and the page published a picture of that cell.

**Cause.** Every paste with a file in it was taken for a choice of files.

**Fix.** A paste that has text goes to the text field that has the focus.

**Cost.** None.

**Test.** `tests/web/test_page.py`: `test_text_that_is_pasted_with_a_picture_of_it_goes_to_its_field`. It failed before the fix.
