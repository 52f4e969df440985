# The whole picture as a region lost its views

**Found by** the tester of the clients, a model.

**How it showed.** With `region=0,0,1,1`, a contact sheet found none of its 16 pictures and a negative did not find its positive, in complete answers. With `0,0,0.999,1` all were found.

**Cause.** The peer takes features whose area is not the whole picture as cut out already. Otherwise it crops the keypoints itself and drops the views, which show more than the region. A region of everything looked like one that was yet to be applied, and so did one that the features' format rounds to everything.

**Fix.** A region that leaves out no more than that rounding counts as no region.

**Tests.** `tests/system/test_verdicts_and_regions.py`. Its first two cases failed before the fix, and the third is the control.

**Cost.** Such a search now takes as long as one without a region. Bare descriptors with such a region are answered, and no longer refused.
