# A DNG is indexed by its mask in place of its preview

**Open.**

**Found by** the tester of inputs, a model, on real peers.

**How it showed.** A made-up DNG had a semantic mask of 2,016 × 1,512 pixels and a preview of 1,024 × 768. It was published with the mask as its features and thumbnail. No camera's own file was tried.

**Cause.** `preview_in` takes the largest lossy JPEG anywhere in the bytes, whatever its directory says that it is.

**Not yet tried.** Pass over every JPEG that lies in a directory which is no preview, or that is only a part of its directory's picture.

**Test.** `test_a_larger_semantic_mask_is_not_taken_for_the_preview` is expected to fail.
