# A descriptor that many images repeat hid other images' postings

**Found by** the tester of storage, a model, with no fault.

**How it showed.** Beside 1,150 images that repeat one descriptor, 146 of 792 complete answers lacked the original of a copy with one descriptor changed.

**Cause.** A cell that one code swamps was sampled: a lookup scanned 256 of its postings, whatever code it asked for. A tree that was trained on that code has one cell for nearly everything else too.

**Fix.** The sample stands only if it fills the answer with the very code, since nothing can then be nearer. Otherwise the code's home cell is scanned whole. That one rule also
ends [the case of removed duplicates](removed-duplicates-hide-the-survivor.md), for which the tester had proposed a second. The whole scan counts as excess, so a tree that no longer suits its list is trained again.

**Cost.** A lookup for the common code itself is as cheap as before. One for another code in its cell compares all the cell's signatures, at 16 bytes each.

**Tests.** `ASwampedCellHidesNoOtherCode` failed without the fix. `ACodeSharedByThousandsOfImagesIsSampled` allowed 50 misses in 5,000, and now allows none.
