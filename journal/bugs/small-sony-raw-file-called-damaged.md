# Sony's raw files of the sizes M and S were called damaged

**Found by** the tester of inputs, a model, on real peers.

**How it showed.** A made-up file with a sound preview got 400. No camera's own was tried.

**Cause.** A raw file was known by two photometric interpretations, and these have YCbCr.

**Fix.** A directory that holds a lossless JPEG is a sensor's data too. libtiff cannot read one, so no other file is lost by that.

**Test.** `test_a_raw_file_is_read_by_its_preview[small sony]`.
