# A rescanned page got another page's texts

**Found by** the tester of the clients, a model.

**How it showed.** The new page 3 was listed as "Plate 1", with other rights and a thumbnail that had been withdrawn.

**Cause.** Every new page took the texts of the file's first listing.

**Fix.** Where the pages' texts differ, each earlier image is paired with the new page that is its best copy, or else with the page in its
position if none has moved. A verdict here only directs texts. An image whose own texts no page takes over is kept, and named. An unpaired
page gets only texts that all the file's listings share.

**Rejected.** Position alone mixes up pages that have changed places, and a search alone misses a page that was redrawn.

**Cost.** One search for each changed page of such a document.

**Test.** `tests/end_to_end/test_syncs.py`: `test_rescanned_pages_keep_their_own_texts` and `test_a_page_whose_texts_would_be_lost_is_kept`.
It failed before the fix.
