# A cut-off TIFF passed for a shorter document

**Found by** the testers of inputs and of the clients, both models, each on its own. The first also named arithmetic-coded JPEG and palette TIFF as leads.

**How it showed.** A scan of six pages was cut off in its third. `mosaic publish --replace` said "2 pages", removed the other four and exited with 0.

**Cause.** `TIFFReadDirectory` gives 0 both after the last directory and for one that it cannot read.

**Fix.** Reading goes on until `TIFFLastDirectory`, and a directory that cannot be read is a refusal. That was the testers' fix, and it
is not enough: libtiff takes a cut inside the link to the next directory for "no next", and passes over a palette that is cut off. So
our own read function notes any read past the end of the file, and the file is then refused as cut off.

**The same mistake elsewhere.** Files of every format were cut at about 20 places each, and compared with the whole file.

| kind | what passed | now |
| --- | --- | --- |
| arithmetic-coded JPEG | any cut, since the decoder goes on with zeros | it needs its end marker |
| animated GIF | a cut in a later frame | it may not end inside a block |
| animated PNG | the same, as read | it needs its closing chunk, or else every frame that it announces |
| animated JPEG XL | the same, as read; no test, since libvips cannot write one | counting the frames must end in success |

**What remains.** A GIF that is cut exactly between two frames cannot be told from the many that lack their closing byte.

**Cost.** A TIFF whose link or tag points past its end by its writer's mistake is refused too, with the cause. It cannot be told from a cut one.
The same holds for a last link that is missing, or that leads to no directory: the bytes are those of a longer document, cut or damaged there.
At first an animated PNG without its closing chunk was refused too. That can be told, since it announces its frames, so now its last frame is decoded instead.

**Tests.** `Viewer.ACutOffTiffIsNotAShorterOne`, `ATiffThatIsCutOffInItsPaletteIsRefused`, `ACutOffArithmeticJpegIsRefused` and
`ACutOffAnimationIsNotAShorterOne`. All failed before the fix, as did `AnAnimatedPngNeedsItsFramesButNotItsClosingChunk` before its own.
