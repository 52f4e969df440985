# A HEIC or AVIF that ended in zeros was accepted

**Found by** a tester of the fixes, a model. 9d7d5af has it too.

**How it showed.** A broken-off download into a file of the full size leaves zeros at the end. With the last 70% zeroed, `mosaic publish --replace` took the file, and removed the sound image.

**Cause.** The decoders take zeros for coded data and fill the whole picture, so [the check for unwritten planes](damaged-heic-shows-another-users-picture.md) sees nothing.

**Fix.** HEVC and AV1 end their data with a set bit. `coded_pieces_of_heif` finds each coded picture or tile, and the file is refused if one ends in 64 zeros.
The 64 are a guess at what an encoder might add as padding. Two simpler rules were dropped untried: the end of the whole file may be Exif or padding with many zeros,
and AV1 may code a flat area as a run of zeros.

**The same mistake elsewhere.** The tester saw it in JPEG 2000 too. That is refused if it ends in zeros and has no end marker after its last tile.

**What remained,** until [a later fix](unseen-damage-replaces-the-sound-picture.md). Fewer than 64 zeros at the end, and a zeroed block in the middle, can still pass.
So can an animated WebP whose later frames are zeros, since only the frame that is indexed is decoded. Where that frame is whole, the image is the same.
It was reported as cut off, so we first compared the file's length with its header. That was needless, and was taken out: all 21 plain cuts that we tried were refused already.

**Other encoders.** Of the test files of pillow-heif, some of them from cameras, we tried 38. The 11 that were accepted before still are, and each is refused with its last fifth zeroed.

**Cost.** A sound file whose encoder pads a coded picture with 64 zeros or more would be refused. We know of none. The time to find the pieces was not measured.

**Tests.** `tests/system/test_broken_downloads.py` and `Viewer.APictureThatEndsInZerosIsRefused`. Both failed before the fix.
