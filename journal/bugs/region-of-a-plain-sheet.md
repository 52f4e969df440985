# A region of a plain sheet was said to have no detail

**Found by** a tester of the clients, a model, in an earlier attempt whose code was lost. The fixer, a model, reproduced it.

**How it showed.** A search by the region of a tiny picture on a large plain sheet was told to widen the region.

**Cause.** The region was cut out only if the whole page, reduced to the working size, had features.

**Fix.** If no page that may be read has features, the region of a blank one is used. In a document, give that `page`.

**A regression,** found by the tester of the clients' fixes, a model. At first such a region came before later pages, and so a search stopped at the grain of a scanned blank page. It has a test in the same file.
The last tester of the clients, a model, found that the grain still won if the later page was a plain sheet: "Nothing found", with exit 0. If several blank pages have detail in the region, the search is now refused, and asks for a page. That test failed without the fix.

**Tests.** `tests/system/test_verdicts_and_regions.py`. The search on the sheet failed without the fix.

**Cost.** A search by region reads each blank page that it passes a second time. No id changes.
