# Reading a file as a viewer shows it

**Problem.** The extractor made one call, libvips' `thumbnail`, and trusted it. Files as museums save them showed that
this call guesses. It took a TIFF's saved selection for transparency and a half-size second page for a pyramid level, and
indexed the wrong picture without a word. It ignored colour profiles, published a JPEG with a zeroed block, and refused
one that lacked only its last two bytes.

**Method.** 1,956 public test files, from `python-pillow/Pillow`, `uclouvain/openjpeg-data`, `imazen/codec-corpus` (with
PngSuite and the JPEG XL conformance set), `tlnagy/exampletiffs`, `libvips/libvips`, `link-u/avif-sample-images`,
`bigcat88/pillow_heif` and `ianare/exif-samples` on GitHub. Our thumbnail was compared with ImageMagick 6.9.11's first
page, converted to sRGB, both at 12 × 12 pixels. A mean difference over 10 of 255 counts as differing.

| | 0.4.0 | now |
| --- | --- | --- |
| agrees with ImageMagick | 872 | 1,087 |
| differs | 235 | 142 |
| read, where ImageMagick fails | 9 | 163 |
| blank, or too little detail | 304 | 372 |
| refused; many are broken on purpose | 529 | 192 |
| crashed or hung | 7 | 0 |

We looked at about 50 of the differing files side by side, and the judgements are model-labelled. In most, ImageMagick is
the one that is wrong: it drops an AVIF's alpha (64 files), garbles subsampled JPEG 2000 and old JPEG in TIFF, and crops
a GIF to its first frame. The look also found faults of ours, in BMP and in TIFF and JPEG 2000 alpha, which are fixed. We
still read the alpha of a 32-bit BMP only if its masks name it.

## One reader for each format

| format | library | why not libvips alone |
| --- | --- | --- |
| JPEG | libjpeg | it either ignores all warnings or fails on all, and never looks at what follows the last block |
| TIFF | libtiff chooses the directory and channels, and libvips streams | it ignores the tags that say what those are for |
| JPEG 2000 | OpenJPEG | it aborts on a palette, and refuses offsets and odd subsampled sizes |
| JPEG XL | libjxl | it cannot choose a frame |
| BMP | gdk-pixbuf | it needs ImageMagick, which would guess at other formats in a stranger's upload |
| PNG | libvips, with our own walk over the chunks | it knows neither gamma nor animation |

CPU time for one picture, in a running extractor, with old and new alternating on a busy machine:

| | 0.4.0 | now |
| --- | --- | --- |
| 500 photographs of about 500 pixels | 50.6 ms | 50.8 ms |
| 8 JPEGs of 12 megapixels with an sRGB profile | 83.6 ms | 82.9 ms |
| the same in Display P3 | 97.6 ms | 101.6 ms |
| starting the program and reading one photograph | 100.5 ms | 101.9 ms |

Each row is from one run, and only its two figures can be compared. Display P3 pays for converting the thumbnail: 4%, and
8% before the picture was reduced first.

A HEIC with a large thumbnail is slower now, since its picture is decoded instead. We did not measure that.

## Damaged JPEGs

Zeros are valid Huffman codes, so a zeroed block decodes without complaint, only to the wrong number of blocks. Too few
make libjpeg run out of data, and too many leave bytes over. But cameras leave padding there too. Of 100 photographs,
these many were refused:

| damage | running out, or bytes left over | and a run of zeros that the tables cannot mean as a flat area |
| --- | --- | --- |
| 4,096 bytes zeroed | 97 | 100 |
| 512 bytes zeroed | 88 | 100 |
| 512 bytes cut out | 100 | 100 |
| 512 random bytes | 86 | 86 |

None of 6,500 whole photographs is refused. A run of zeros alone is no sign: with optimised tables it is how a flat mount
is written. We expect the same of flat areas in WebP, JPEG 2000 and AVIF, and do not look for it there.

## Colour profiles and ids

An id follows from the features, so converting every picture would change the id of most phone photographs. Of 6,500
photographs, 1,959 have a profile. We compared the features of some, with and without conversion:

| change of brightness, root mean square of 255 | photographs | usual profile | features that stay nearly the same, median |
| --- | --- | --- | --- |
| under 1 | 1,308 | sRGB | not measured |
| 1 to 5 | 541 | Camera RGB, Adobe RGB | 81 to 84% |
| 5 to 16 | 102 | Adobe RGB, Generic RGB | 70 to 76% |
| over 16 | 8 | Generic RGB | 72% |

Our first guess was to convert above 5. That gave new ids to 11 of 500 photographs and to half of our Display P3 files,
though 70% is far more than a match needs. Now features are converted above 16, which is left for linear and other
unusual profiles, and 8 of the 6,500 get a new id, as do 2 of our 8 Display P3 wallpapers. Thumbnails are always converted, since they are not part of the id.

## Former ids

A cache of old ids would miss files published from another machine, and a match by name would take a rescan for the same
file. So the extractor keeps version 1's reading, which is 15 lines, and the commands ask it for the former id. `remove`
always does, at the price of one more reading. A sync does only when the name has another listing or a removal.

## Pages

A note that later pages were dropped would still lose them, and a refusal would break collections that work today. One
image for all pages has room for only three, at 1,024 descriptors. So each page is an image. We first meant to name them
`scan.tif#page=2`, but `remove --name scan.tif` would then leave pages public, so they share the file's name.
