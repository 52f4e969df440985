# A DNG is indexed by its mask in place of its preview

**Found by** the tester of inputs, a model, on real peers.

**How it showed.** A made-up DNG had a semantic mask of 2,016 × 1,512 pixels and a preview of 1,024 × 768. It was published with the mask as its features and thumbnail. No camera's own file was tried.

**Cause.** `preview_in` takes the largest lossy JPEG anywhere in the bytes, whatever its directory says that it is.

**Fix.** In [version 5](../features-version-5.md), a JPEG is passed over if its directory is a mask, a map of depth or the sensor's data, or if it is one of several that make up a picture. To take only what a directory calls a preview would lose those that makers keep in their own notes.

**Cost.** A file that has only such JPEGs is now refused. Its file still removes its old listing.

**Tests.** `test_a_larger_semantic_mask_is_not_taken_for_the_preview`, which was an expected failure.
