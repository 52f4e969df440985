# Once parts of an image were published too, a small part came before the whole

**Found by** the tester of the core, a model, with bare descriptors and no fault.

**How it showed.** Three images had 250 of an image's 300 descriptors, and a fourth had the other 50. A search for a copy of the whole put the fourth first, and called the three `similar`.

**Cause.** What four candidates share is taken for a caption once another candidate matches only the rest. It was then discounted for every candidate, also for one that matches both.

**Fix.** The shared part counts as far as the candidate matches the rest too, measured against the best candidate there. It counts in full for an image that has nothing else, which is a part of the query.
We did not simply spare whatever matches some of the rest, as proposed: a long caption and a dozen other descriptors would then outscore an original without the caption.

**Cost.** A caption that is published alone is now a `copy` of a bare query that carries it, as it always was with keypoints.

**Tests.** `PartsOfAnImageAreNoCaptionOfIt` failed without the fix. Its query is edited, so that the [rule for twins](score-cannot-tell-near-twins.md) does not hide the fault.
