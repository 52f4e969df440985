# Some valid kinds of TIFF and BMP were misread

**Found by** the tester of inputs, a model. A later tester of what users do, also a model, found Lab in planes, and named the last three below as leads.
Grey in planes showed when we read every mix of colour space, depth, planes and tiles.

| file | how it showed | cause | fix |
| --- | --- | --- | --- |
| RGB with an unspecified channel, in tiles and planes | nearly blank | libtiff's RGBA reader takes that channel for alpha | its colours are untouched, so the false alpha is dropped. A true alpha after it is refused as rare |
| floats or signed greys in which white is zero | a negative | libvips turns only unsigned greys round | we turn the others |
| Lab with alpha | "blank" | libvips leaves an unsigned alpha of 16 bits in a signed band, where opaque is -1 | it is brought to 0 to 255 |
| Lab in planes | stripes | libvips unpacks each plane as if it had all channels | we read the planes with libtiff. Refusing them came first, but the manual promises Lab |
| grey and alpha in planes | a wrong picture | probably the same | libtiff reads it |
| a pyramid in JPEG 2000 | false colours | the levels that libvips writes have them | the page itself is read |
| a sparse TIFF | "damaged" | its empty tiles have no data | it is refused as rare |
| a BMP of 16 bits with alpha | hidden parts showed | gdk-pixbuf skips that alpha | we read it, unless it is all zero |

Lab that libvips wrote itself has a signed alpha of 0 to 255 already, so that fix goes by the file's sample format.

**What remained,** until [a later look](cmyk-in-tiles-and-planes-called-damaged.md). ImageMagick 6 with `-interlace plane` writes Lab and YCbCr files that we read as noise. Their tag does not say planes.
CMYK with alpha, in tiles and planes, is refused as damaged and not as rare.

**Format.** These files get new ids, in [features version 3](tiff-pyramid-loses-orientation.md).

**Cost.** The new ids, so folders with such files must be published once more, and one new refusal: RGB in tiles and planes whose alpha follows an unspecified channel. Speed was not measured.

**Tests.** `Viewer.ASelectionHidesNothingInTilesAndPlanes`, `WhiteMayBeZeroInAnyKindOfNumber`, `LabMayHaveAlphaAndPlanes`, `GreyAndAlphaMayBeInPlanes`,
`APyramidInJpeg2000HasItsColours`, `ABmpOf16BitsMayHaveAlpha` and `ARefusalNamesTheKindOfFile`, which all failed when read as version 2.
