# A URL's row that a line break had cut was used, though the command said otherwise

**Found by** the tester of the clients, a model. The title was cut short, and the link and rights were cleared.

**Cause.** Cut lines were taken only out of the rows of files.

**Fix.** They are left out of both kinds.

A second half that begins with a link was still taken for a picture's row. It now counts as a cut if the link has no picture's ending, the line just completes the row before it, and that row is a file's or another site's.
Without the last two conditions, tables of URLs without endings would fail. So a link to the pictures' own site is still fetched, and fails alone.
`test_a_row_that_is_cut_just_before_a_link_is_not_used` failed before.

**Cost.** None.

**Test.** `test_a_row_that_a_line_break_has_cut_is_not_used`, which failed before.

**A regression,** found by the tester of these fixes, a model. A query hid a picture's ending, so short rows of signed URLs from two sites passed for a cut. The ending is now read without it, and `test_short_rows_of_signed_pictures_from_two_sites_are_no_cut` failed before.
