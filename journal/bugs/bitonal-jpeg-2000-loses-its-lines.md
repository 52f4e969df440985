# A black-and-white JPEG 2000 loses its lines and tones

**Found by** the tester of inputs, a model, on real peers.

**How it showed.** Two A4 scans of 1 bit at 600 dpi were published, and searched for by JPEGs of themselves. A line drawing was not found, in a complete answer. A dithered picture was only `similar`. In 8 bits both were a `copy`.

**Cause.** We decode a lower resolution, which has the file's own depth. So each mean of up to 256 pixels becomes black or white. By reading, the levels of a 1-bit pyramid TIFF are taken in the same way.

**Fix.** In [version 5](../features-version-5.md), a JPEG 2000 of under 8 bits is decoded at full size, in bands of 16 megapixels since OpenJPEG takes 4 bytes a value. A TIFF's levels of under 8 bits are passed over too.

**Cost.** All the pixels are decoded, and each is kept as a byte.

**Tests.** `Viewer.Jpeg2000OfOneBitKeepsItsTones`, which was an expected failure, and `APyramidOfOneBitKeepsItsTones`.
