# Every split multiplied a word's tombstones, until an empty network was full

**Found by** the tester of storage, a model, with no fault.

**How it showed.** Four peers of 100 MB held 1,100 images, which were all removed. After 51 to 339 new ones, every store was full and every publish `busy`.

**Cause.** A tombstone has no code, so a handover [gives it to every successor](../leftover-postings.md), with a fresh hour to live. Merges gathered 330,000 of them in one word, and each word that grew from it got them all.

**Fix.** A handover takes only the newest: 2,048, or as many as weigh what the mean successor's postings do. So tombstones that are handed over take space in proportion to the words and postings, however often words split.

| option | why not |
| --- | --- |
| hand over only those younger than any write under way, as the tester proposed | Background writes have no deadline. And a copy is young again, so the merged word's tombstones were seconds old when it split. |
| let the age travel | It changes the entry and the store's log, and an hour's tombstones would still multiply. |
| one tombstone for each image | Every write of a posting would have to look for one, and its arrival would have to delete postings. |

**A wrong first try** applied the bound always. The tester of this fix, a model, removed 500 images during a long handover whose successors split meanwhile, and 3,612 postings stayed at every holder: the
first word's copier brought them after their tombstones had been dropped. A word now hands over all its tombstones until known retirements lead to it. A word that two merges feed is not covered once one of them has ended.

**Cost.** A posting that arrives late, after its word has ended and thousands of newer tombstones have displaced its own, stays until a search meets it. It is never returned, since a search reads the record.
A handover begins with one pass over its word's tombstones, on the peer's thread.

**Tests.** `SplitsHandOverTheNewestAndDoNotMultiplyAllTheOthers` failed without the fix. The simulator still requires that no posting of a removed image is left.
