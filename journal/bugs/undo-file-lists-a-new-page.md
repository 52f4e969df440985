# An undo file listed a page that its document had gained

**Found by** the tester of the last fixes, a model, on real peers.

**How it showed.** A URL's TIFF gained a page after an undo file was written. The undo file then published that page and claimed it, so the manifest's `--delete` later kept it, with exit code 0.

**Cause.** A row of an undo file failed only if none of its pages was listed, and borrows claims only from live pages.

**Fix.** The row also fails where the plan would list a page anew. Once the manifest has been synced, the undo file works.

| option, weighed by reading | why it lost |
| --- | --- |
| Require all pages to be listed | It refuses a document with a removed page for good. |
| Write only the live pages | A page that was rescanned since would keep its bad texts, with exit code 0. Under `--replace` its listing could end without an heir. |

**Cost.** An undo file no longer brings back a removed page of a URL, even under `--force`. The manifest does.

**Test.** `test_an_undo_file_lists_no_page_that_its_document_has_gained`, whose two cases failed before, and `test_an_undo_file_puts_back_the_texts_beside_a_removed_page`.
