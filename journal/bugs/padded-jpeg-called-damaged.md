# A padded JPEG was called damaged

**Found by** the tester of inputs, a model, on real peers.

**How it showed.** With 32 zeros before the end marker, a page with white margins and optimised tables got 400. So did any JPEG in a TIFF.

**Cause.** Bytes left over after 128 zeros in the scan were taken for damage, though optimised tables write a flat area so. In a TIFF, each of libjpeg's warnings was.

**Fix.** A leftover of only zeros and 0xFF before the end marker is padding. The JPEGs of a TIFF are judged by the same code as files, which also sees damage in the tiles that libvips decodes by itself.

**What remains.** If the scan itself ends in zeros, over 256 more are still refused: a file whose last part was wiped has the same bytes.

**Cost.** A second pass over a TIFF's JPEGs. At 11 megapixels, tiles took 0.16 s of CPU in place of 0.13, and strips the same as before.

**Tests.** `Viewer.AJpegWithAFlatMarginMayBePadded`, `AJpegInATiffIsJudgedAsAFileIs` and `ADamagedJpegTileIsRefused`.
