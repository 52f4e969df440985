# A URL's row that a line break had cut was used, though the command said otherwise

**Found by** the tester of the clients, a model. The title was cut short, and the link and rights were cleared.

**Cause.** Cut lines were taken only out of the rows of files.

**Fix.** They are left out of both kinds. A second half that begins with a link is still taken for a picture's row, and raises no doubt.

**Cost.** None.

**Test.** `test_a_row_that_a_line_break_has_cut_is_not_used`, which failed before.
