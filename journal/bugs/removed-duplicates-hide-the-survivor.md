# Removed near-duplicates went on hiding the images that were kept

**Found by** the tester of storage, a model, with no fault.

**How it showed.** Of 3,000 near-duplicates all but 10 were removed. After the clean-up, complete answers had only 4 to 9 of the 10.

**Cause.** Removed postings stay in their cell until their segment is rewritten. The cell still looked swamped, and its sample of 256 was nearly all dead.
A second cap did the same to a code that was near and not equal: a lookup gave up after 1,024 rows.

**Fix.** [A sample that does not settle the answer is followed by the whole cell](common-code-hides-other-postings.md), and a lookup examines rows until its answer is full or its cells are exhausted.

**A wrong first try.** The second pass kept the hits of the first. Those were strangers from other cells, but they filled the answer, so it stopped at once. It now begins with no hits.

**Cost.** A lookup reads the dead rows that are nearer than its hits, until the segment is rewritten.

**Tests.** Both cases of `StoreLookupAmongRemovedCopies` failed without the fix, and the second with the first try.
