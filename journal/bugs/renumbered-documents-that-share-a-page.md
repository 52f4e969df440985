# A page that renumbered documents share kept the texts of its name

**Found by** a tester of the commands, a model, as a lead.

**How it showed.** `1.tif` and `2.tif` have the very same cover sheet, and become `2.tif` and `3.tif`. Their other pages brought their texts along. The cover of `2.tif` kept
the title of the document that had that name, and that of `3.tif` got the first one's.

**Cause.** Moves were judged page by page, and that page was at `2.tif` before.

**Fix.** A document's own pages tell where it is from, and a shared page takes its listing under that name. The survey keeps those listings before any is overwritten.
Such pages are saved first, since the others' being unlisted is what shows the move to a sync that resumes. A file fails, and changes nothing, in two cases:
- The listing may have been overwritten by a sync that broke off, as far as the cache knows, and differs from that of the document's own page.
- The file has lost a page to another and has a new one, so that it may be a new document with the same cover.

**Options that lost.** Giving the cover the texts of the page beside it: pages may have titles of their own. Clearing a cover's texts when the rest has moved away: an old
scan that is set aside looks the same.

**Cost.** Those refusals, unless a manifest gives all texts. A sync holds each shared page's listing in memory.

**Tests.** `test_renumbered_documents_that_share_a_page_keep_their_titles` in `tests/system/test_moves_and_twins.py`, and the documents of
`tests/end_to_end/test_muddled_syncs.py`. They failed without the fix.
