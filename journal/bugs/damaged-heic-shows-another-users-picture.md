# A damaged HEIC was filled in with the previous user's picture

**Found by** the tester of inputs, a model.

**How it showed.** One user searched by a picture. Another then sent a HEIC whose coded data ended early, and its missing rows showed the
first user's picture: in 27 of 30 searches, and in 26 of 30 published thumbnails. The file got a new id each time.

**Cause.** libde265 and libheif report nothing when a slice ends before its picture, and leave the rest of their planes unwritten. One
extractor process served all users, and kept its freed memory on purpose.

**Fix.** There are two, since the leak is not particular to HEIC.

1. `mosaic-extract --serve` forks a new child for each picture. The parent sees no picture, and no answer either: the caller passes a
   file for it. Relaying answers through the parent would have left the last thumbnail in the memory of the next child.
2. A HEIC or AVIF is decoded in memory that glibc fills with zeros (`M_PERTURB`), so one file has one result. Unwritten planes then
   show as a green with no red or blue. A picture that has such a pixel is decoded again with another filling, and refused if it differs.

**Not taken.** `M_PERTURB` alone does not reach buffers that a library keeps. Starting the program anew for each picture costs as much
as reading one. Decoding every HEIC twice would double its cost. Fillings of 0 and 1 would hardly differ, since luma and chroma cancel in green.

**What remains.** Missing rows of a monochrome HEIC are black, and a gap too small to survive the reduction is not seen. Such files are
accepted, with one id.

**Cost.** CPU time for one picture, with the [confinement](unconfined-decoders.md). Each figure is the mean of 30 readings in a running
extractor, in two runs on a busy machine.

| file | before, ms | now, ms |
| --- | --- | --- |
| JPEG, 500 pixels wide | 48 to 58 | 64 to 72 |
| JPEG, 4,000 pixels wide | 84 to 98 | 108 to 124 |
| HEIC, 700 pixels wide | 63 to 75 | 93 to 116 |
| HEIC, 4,000 pixels wide | 572 to 587 | 620 to 635 |

The protocol between `mosaic` and its extractor changed, so the two must be of one version. The features of 37 sound files of every
format stayed the same, byte for byte.

**Tests.** `Viewer.AHeicWhoseRowsEndEarlyIsRefused` failed without the second decoding. `Confinement.HoldsForANewProcessForEachPicture`
sees two processes for two pictures.
