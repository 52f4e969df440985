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

**A second regression,** found by a later tester of the clients, a model. The ending can also stand in the query, as in `get?f=1.jpg`, and such short rows from two sites were now refused.

**Outcome.** Each rule about the link's spelling had either missed a cut or refused a sound table. So after a URL's row, the sync now fetches the link before it writes anything.
If that yields a picture, both rows are used. If not, both fail. That covers links to the pictures' own site too.
We also wrote a guard for `--delete`, since a listing's name may have been cut off, and took it out when its test passed without it: an unknown URL that fails stops deletions already.

The link is only suspect if the table has a full row, or the two lines differ in their sites or in having an ending. Otherwise a table of short rows would be fetched twice, and each dead URL would fail its neighbour.
So a cut still passes if every row has one, before a link to the same site, and no URL has an ending. So does one before a link that yields a picture, or ends like one.
`test_a_row_that_is_cut_before_a_link_to_a_picture_keeps_its_texts` and `test_a_row_that_is_cut_before_a_page_with_a_pictures_ending_is_not_used` are expected to fail.

It costs one more request for each suspect link, which is conditional if the server allows that. A dead one fails the row before it, until its row has all its cells.
`test_a_row_that_is_cut_just_before_a_link_to_its_own_site_is_not_used` failed before in all four cases, and `test_a_short_row_whose_link_yields_a_picture_is_no_cut` in one of two.

**A third regression,** found by a tester of that fix, a model. The guard was needed after all, since `--force` overrules an unknown URL and not a bad row. A cut row now counts as bad, and the test of a name that was cut off also runs with `--force`.
A link that yields a blank picture counts as yielding one.

**Three more gaps,** found by a later tester of the clients, a model. 0.5.0 has them too. Each cleared the texts after the cut, in rows of files and of URLs.

| the cut | why it passed | now |
| --- | --- | --- |
| Under `id,file,title,url,rights`, a break in the title puts the link under `file` | A link was suspect only if `file` came first | It is wherever `file` stands |
| A cell has three links on three lines | Just two lines had to add up to a row | Up to 32 lines without a separator may lie between them |
| A break follows the file's name | The second line is full and names no file, like an object without a picture | It fails with a row of one cell before it |

We did not suspect every short link after a short row. That would refuse sound tables that mix files and URLs, and let each dead URL fail its neighbour.
By reading, a row with breaks in two cells, each just before a link, can still pass. All six cases of `test_a_cut_row_changes_no_listing` failed before, and `test_short_rows_of_pictures_without_endings_are_no_cut` is the control.
It has a price, which the tester of this fix, a model, met in 8 of 1,200 random sound tables. A file's short row and a following short row of a URL without an ending both fail if they add up to one row, now wherever `file` stands. The message says what to do.

**After 0.6.0.** [A refusal](../refusing-in-a-sync.md) has replaced these guesses, and the tests that were expected to fail now pass.
