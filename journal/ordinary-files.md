# Files of phones, cameras and Photoshop

**Problem.** Trials made after public bug reports against similar products showed five kinds of file that were refused: HDR
photographs of current iPhones, upright HEIF from Sony's cameras, raw files, PSD, and a BMP whose alpha is announced and
left at zero. A folder of raw files with their JPEGs always ended with exit code 1. No file that was read might get another id.

## HEIF

Debian 12's libheif 1.15 refuses both headers, though they are valid.

- Since iOS 18 the gain map and the EXIF belong to the picture and also to a `tmap` item. libheif allows one owner, which must be a picture that it knows.
- Sony lists a picture's turn before its size. libheif then reports the size unturned, and libvips refuses what it decodes.

| option | verdict |
| --- | --- |
| a newer libheif | not in Debian 12, and its colour conversion would have to be proved equal for every stored id |
| read the header ourselves, since we already decode plain tiles | would leave out files with alpha or a crop, and AVIF |
| hide the references that libheif dislikes | a gain map that is not marked hidden would become a page, and an alpha would be lost |
| **rewrite the header in a copy, at the same length** | the other readers and all damage checks stay as they are |

Only the last was built. References to a tone map go to its plain picture instead, and the size moves before the turn.
Neither changes what is decoded. One kind of file would have been lost by this: it lists the turn first and states the size as turned,
which is wrong but was read. So if the mended size does not fit, the file is read as it is.

A real upright file of a Sony A7 IV, from `bigcat88/pillow_heif`, is now read. **We found no real iPhone file with a tone map.** That case is tested on
files put together as libheif's issues 1190 and 1213 describe them.

Sony's colour is halved only across. That showed a fault in our own [conversion](picture-wait.md#what-review-found).

## Raw files

| option | verdict |
| --- | --- |
| develop the sensor's data | slow, and unlike the JPEG that the photographer published |
| LibRaw's preview | one call, but Debian's is from 2020, and a later one may choose another preview and so change ids |
| follow each maker's directories | a reader for each of a dozen layouts |
| **find every JPEG by its signature, and take the largest lossy one** | 80 lines, and no knowledge of models |

Only the last was built. Lossless JPEGs hold the sensor's data, and four or more of one size are tiles. A preview needs the 160,000
pixels at which features are found, since a thumbnail would give an id that matches poorly. The container's orientation counts, and else the preview's own.

Of 18 real files from `immich-app/test-assets` and `letmaik/rawpy`, 16 were read: CR2, NEF, ARW, RW2 and DNG, two of them with sensor data in JPEG XL.
Their thumbnails were upright (model-labelled). The preview had the full size in 8, and at least 1,600 pixels in width in the others. A RAF's preview was
found and is black, and a Sigma SD9 has no JPEG. CR3 was tried only on a made-up file, and ORF not at all.

## PSD

libvips reads it only through ImageMagick, which we keep out. The merged picture is plain or PackBits, so we read it ourselves. Photoshop has already laid it on white,
as we would, so its alpha is left out.

Of 699 files from `psd-tools/psd-tools`, Pillow and others, 420 were read and 235 have too little detail. 22 have 32 bits or another rare kind, 19 lack the merged picture,
and 3 are broken. At 12 × 12 pixels, 381 agreed with ImageMagick and 38 did not. We looked at 7 of those (model-labelled). Each showed the same picture: ImageMagick had not applied
the profile, or the comparison had misread 16 bits.

## BMP

An alpha that is zero everywhere is dropped. Such a file was blank before, so it had no id.
