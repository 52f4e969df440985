# A region of a plain sheet was said to have no detail

**Found by** a tester of the clients, a model, in an earlier attempt whose code was lost. The fixer, a model, reproduced it.

**How it showed.** A search by the region of a tiny picture on a large plain sheet was told to widen the region. In a document it was made on the next page instead, and missed the picture.

**Cause.** The region was cut out only if the whole page, reduced to the working size, had features.

**Fix.** A page without features is tried by its region before it counts as blank.

**Tests.** `tests/bugs/test_region_of_a_plain_sheet.py`. Both cases failed without the fix.

**Cost.** A search by region reads each blank page that it passes a second time. No id changes.
