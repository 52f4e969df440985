# A TIFF with JPEG tiles and alpha was called damaged

**Found by** the tester of inputs, a model, on real peers.

**How it showed.** ImageMagick's files got 400, in colour and in grey.

**Cause.** libvips decodes JPEG tiles by itself, and fails on an extra channel.

**Fix.** libtiff decodes those tiles, by the code that reads planes.

**Cost.** Such a page is held whole, twice for a moment.

**Test.** `Viewer.JpegTilesMayHaveAnExtraChannel`.
