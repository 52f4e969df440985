# A damaged Deflate TIFF passed for sound, and replaced the sound image

**Found by** the tester of what users do, a model. Its other two files were [cut off](cut-off-tiff-drops-pages.md).

**How it showed.** A ZIP-compressed TIFF with one zeroed block of 4 KiB was accepted at 19 of 21 places, and `--replace` then removed the sound image.

**Cause.** Zeros inflate to more bytes than they stand for. libtiff stops once the strip is full, and never comes to its checksum.

**Fix.** Each strip or tile that is to be read is first inflated to its end with zlib. A stream without an end passes if it is not too
long, since that alone is no damage.

**Cost.** Such a TIFF is inflated twice. That was not measured.

**Test.** `Viewer.ADeflatedTiffWithAZeroedBlockIsRefused`, which failed without the fix.
