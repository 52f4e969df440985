# A lossless HDR JPEG XL had a nearly black thumbnail

**Found by** the tester of inputs, a model.

**Cause.** libjxl's profile for the curve PQ has its white at 10,000 nits, and we applied it.

**Fix.** From [version 5](../features-version-5.md) that profile is left out, so the picture looks flat, as an HDR HEIC does.

**Test.** `OrdinaryFiles.ALosslessHdrJpegXlIsNotBlack`.
