# More grey TIFFs in planes were misread

**Found by** a tester of the fixes, a model, after [the first fix](tiff-channels-misread.md). 9d7d5af has it too.

| grey in planes | how it showed | cause |
| --- | --- | --- |
| floats or signed values with further bands, in strips | noise | only unsigned planes were kept from libvips, which unpacks each plane as if it had all channels |
| white is zero, with alpha or a further band | a negative | libtiff's RGBA reader |
| one band of 16 bits, in tiles that do not divide the width | garbled | libtiff's RGBA reader |

**Open.** `tests/bugs/test_tiff_planes.py` shows it.
