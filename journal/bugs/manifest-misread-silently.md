# Three kinds of manifest were misread and published

**Found by** the tester of the clients, a model.

**How it showed.** UTF-8 was read as windows-1252, an unquoted comma shifted a row that ended in an empty cell, and an inch mark closed the
quote of the row above.

**Cause.** Each is well formed, as far as the reader looked.

**Fix.** UTF-8 text is refused under another encoding. An empty cell past the headings is refused, unless every row ends alike and no
separator has a space after it. A cell of several lines is refused if it holds a row's worth of separators and a file's name between them.

**Rejected.** Refusing every surplus cell refuses programs that end each row with a separator. Refusing every cell with line breaks and
commas refuses ordinary descriptions.

**Cost.** None.

**Test.** `tests/app/manifest_test.cpp`, and `test_utf8_is_not_read_in_another_encoding` in `tests/end_to_end/test_syncs.py`. It failed
before the fix.

**Later.** A tester, a model, had a sound table refused for the cell "Pen, ink, wash, and chalk, on laid paper.⏎For the verso see 2.jpg". A name no longer counts where a swallowed row cannot have it:
in the cell's last part, which ends with the inch mark, or in its first line if the row has had its file. `Manifest.ReadsAQuotedTextOfSeveralLinesThatNamesAPicture` has both.
Such a cell is still refused if a later line has a picture's name just before a separator or a further line break. That is also how a swallowed row looks.

Another tester, a model, had a swallowed row pass whose URL had a query or no ending. `--delete` removed its listing, and its signed URL became a title. A URL now counts by its ending without the query, or if the row's own has none, by its folder. `Manifest.RefusesAQuoteThatALaterRowCloses` has both.

A tester of that fix, a model, had sound tables refused for a note with a link to a PDF or to the museum's own site, which 0.5.0 reads. And URLs such as `/objects/7/image` share no folder, so a swallowed row still passed, and turned InC into CC0.
Both came from judging a URL by its looks. It now counts by its place: in the file's column of a line that has a separator, and no space after one as prose has. `Manifest.ReadsAQuotedTextOfSeveralLinesWithALink` and two more tables of the older test failed before.

The next tester, a model, showed that a space is no sign of prose. A title with a comma, which is why people quote, let a swallowed row pass, and a map's link with commas refused a sound table.
The site now takes the space's part: the URL must be on the row's own site, or end as a picture before its query. In the cell's first line it may stand further right. Both tests have further tables that failed before.

**Still open,** as in 0.5.0. A quote passes if its row leaves out an empty last cell, since the cell then has too few separators. So it does if the swallowed URL is on another site and has no ending, which is just how a link in a note looks.
`test_an_unclosed_quote_is_refused` is expected to fail for both. In turn, a sound note is refused if a line has such a link to the row's own site in the file's column, and the note has a row's worth of separators.

Of that tester's 1,200 badly quoted tables of URLs, 1,186 are now refused, and the 14 others have short rows. Eight of its 1,200 sound ones with random notes are refused too. No tester has had this last form.

**After 0.6.0.** [A refusal](../refusing-in-a-sync.md) has replaced these guesses, and the tests that were expected to fail now pass.
