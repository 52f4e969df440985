# A TIFF that is cut off in a later page is accepted over HTTP

**Found by** the tester of inputs, a model, on real peers.

**How it showed.** A document of two pages had lost its last two fifths. `mosaic publish` refused it, but HTTP and Python acknowledged it. Its first page was saved rightly.

**Cause.** Only the strips of the page that is read are checked. The command notices because it reads every page.

**Fix.** Every strip and tile of every directory must end within the file. That decodes nothing. Of an uncompressed strip only the rows that are needed count, since some programs state a full strip's length for the last.

**Tests.** `test_a_document_that_is_cut_off_in_its_second_page_is_refused_over_http`, which was an expected failure.
