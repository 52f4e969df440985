# A region that ends at 1.001 was called a malformed answer

**Found by** the tester of plain use, a model.

**How it showed.** A search by a picture with `region=0.5,0,0.501,1` got a 400 that blamed the extractor.

**Cause.** The region was just within the allowance for rounding, and the features' format rounded it past that.

**Fix.** An allowed area is cut to the picture before it is written.

**Cost.** None.

**Test.** `tests/vision/features_format_test.cpp`: `KeepsAnAreaThatOnlyJustLiesWithinThePicture`. It failed before the fix.
