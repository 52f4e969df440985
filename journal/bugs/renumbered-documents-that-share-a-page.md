# A page that renumbered documents share keeps the texts of its name (open)

**Found by** a tester of the commands, a model, as a lead.

**How it shows.** `1.tif` and `2.tif` have the very same cover sheet, and become `2.tif` and `3.tif`. Their other pages bring their texts along. The cover of `2.tif` keeps
the title of the document that had that name. A manifest with the texts puts it right.

**Cause.** Moves are judged page by page, and that page was at `2.tif` before.

**Not tried.** A shared page could follow the other pages of its file. Its listing is then both read for one file and written for another in the same pass,
so its texts would have to be kept somewhere that outlasts a sync which breaks off.

**Test.** `test_renumbered_documents_that_share_a_page_keep_their_titles` in `tests/bugs/test_moves_and_twins.py`, marked as an open bug.
