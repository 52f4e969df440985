# A black-and-white JPEG 2000 loses its lines and tones

**Open.**

**Found by** the tester of inputs, a model, on real peers.

**How it showed.** Two A4 scans of 1 bit at 600 dpi were published, and searched for by JPEGs of themselves. A line drawing was not found, in a complete answer. A dithered picture was only `similar`. In 8 bits both were a `copy`.

**Cause.** We decode a lower resolution, which has the file's own depth. So each mean of up to 256 pixels becomes black or white. By reading, the levels of a 1-bit pyramid TIFF are taken in the same way.

**Not yet tried.** Read the full resolution of any picture with fewer than 8 bits. That changes ids, so it needs a new version of the features.

**Test.** `Viewer.Jpeg2000OfOneBitKeepsItsTones` is expected to fail.
