# More grey TIFFs in planes were misread

**Found by** a tester of the fixes, a model, after [the first fix](tiff-channels-misread.md). 9d7d5af has it too.

| grey in planes | how it showed | cause |
| --- | --- | --- |
| floats or signed values with further bands, in strips | noise | only unsigned planes were kept from libvips, which unpacks each plane as if it had all channels |
| white is zero, with alpha or a further band | a negative | libtiff's RGBA reader |
| one band of 16 bits, in tiles that do not divide the width | garbled | libtiff's RGBA reader |

**Fix.** `read_grey_planes` reads the grey and the first alpha with the plane reader that Lab already had, for every kind of number of 8, 16 or 32 bits. Floats of 16 bits are refused as rare.
A tiled file with an unspecified channel before its alpha, which the first fix had made a refusal, is read again.

**Format.** These files get new ids, in [features version 3](tiff-pyramid-loses-orientation.md), which no release has had.

**What remains.** Planes of under 8 bits still go to libtiff's RGBA reader, and were not tried. Tiled CMYK in planes, of 16 bits or with an extra channel, was [refused as damaged](cmyk-in-tiles-and-planes-called-damaged.md).

**Cost.** The new ids, and the refusal of floats of 16 bits in planes. The speed of the new reader was not measured.

**Tests.** `tests/system/test_tiff_and_raw_files.py`, `Viewer.GreyInPlanesMayBeAnyKindOfNumber` and `AlphaMayFollowAnotherPlaneAndBeMultipliedIn`. The tester saw the first fail, and we saw the other two fail with the extractor from before the fix.
