# Sound CMYK and YCbCr TIFFs in planes were called damaged

**Found by** ourselves, in every mix of colour space, depth, extra channels and tiles, after [the fix for greys](grey-tiff-in-planes-still-misread.md).

| in planes | how it showed | now |
| --- | --- | --- |
| CMYK in tiles, with 16 bits or an extra channel | "damaged" | read |
| CMYK of 16 bits, multiplied by its alpha | "blank" | read |
| YCbCr with 16 bits or an extra channel | "damaged" | refused as rare |

**Cause.** `TIFFRGBAImageOK` admits kinds for which libtiff then has no conversion, and we took that failure for damage.

**Fix.** The reader of grey planes takes inks too, but only where the libraries failed, so no id changes. For the rest we ask libtiff whether it has a conversion.

**A wrong guess.** We had listed the Lab and YCbCr files of ImageMagick 6's `-interlace plane` as misread. The Lab file that we tried holds noise: ImageMagick reads it back so itself, with a correlation of 0.02 to its source. The tags of both say that the channels lie side by side.

**Cost.** None known. No id changes, and no file that was read before is refused.

**Tests.** `Viewer.CmykInTilesAndPlanesMayHave16BitsAndAlpha` and a case of `ARefusalNamesTheKindOfFile`, which failed without the fix.
