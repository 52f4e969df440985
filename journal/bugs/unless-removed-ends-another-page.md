# `unless_removed` took another page's id for a page's former id

Heeding former ids over HTTP caused it, so no release has it.

**Found by** the tester of the record, a model, on real peers.

**How it showed.** A TIFF had four pages that halve in size, and a fifth. Sending page 2 with `unless_removed=true` ended the listing of page 5, and once page 5 was removed, page 2 was 404.

**Cause.** The peer read the same page number with version 4 of the features. That version passed over pages 2 to 4, so its page 2 is today's page 5.

**Fix.** A later page has a former id only if both versions count the same number of pages. The first try went by the page that was asked for. A tester of that fix, a model, showed that a request without one reads a later page if the first is blank. It now goes by the pages that were read.

**Not covered.** Over HTTP, the pages that were passed over do not follow the first page's removal or withdrawal, as they do in a sync.

**Test.** `test_unless_removed_takes_no_page_for_the_one_that_had_its_number`, and `test_nor_does_it_for_the_page_after_a_blank_one`.

**Cost.** None.
