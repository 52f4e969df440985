# One file had different ids on different processors

**Found by** the project's check of Arm, and shown on real peers by the tester of inputs, a model.

**How it showed.** On an emulated Westmere a lossy JPEG XL was not `identical` to itself. A sync listed it twice, and `remove FILE` missed one.

**Cause.** libjxl computes in floats, with other code for each set of vector instructions.

**Fix.** [Version 5](../features-version-5.md) lets it use only its plain code. Holding it to SSE would be faster, but that takes an approximate reciprocal, which Intel and AMD are free to round differently. Arm gets [its own builds](../ids-on-arm.md#our-own-builds).

| 70 JPEG XL, AVIF and HEIC files, against our EPYC | same id |
| --- | --- |
| emulated `qemu64`, and Westmere | 70, and 70 |
| emulated Haswell | 63: seven AVIFs differ |

**The AVIFs are the emulator's fault.** On the real processor all 16 gave one id with dav1d held to no vectors, to SSE and to AVX2, which is the very code that qemu 7.2 runs otherwise. So nothing is pinned for them.

**Cost.** A lossy JPEG XL of 11 megapixels takes 1.5 s of CPU in place of 0.36, to publish or to search by. 19 of 23 got a new id.

**Test.** `Files.ALossyJpegXlHasTheFeaturesOfAProcessorWithoutVectors`, and `make test-arm64`.
