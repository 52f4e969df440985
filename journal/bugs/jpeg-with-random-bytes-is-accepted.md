# Some JPEGs with random bytes inside are accepted

This one is only partly fixed. A sync has [a further guard](unseen-damage-replaces-the-sound-picture.md).

**Found by** the project's own [trial](../reading-files.md#damaged-jpegs): 14 of 100 JPEGs with 512 random bytes were accepted.

**Cause.** 512 random bytes hold a marker 86 times in 100, and libjpeg notices that. Otherwise they are valid Huffman codes, and the
decoder soon falls back into step. Its only trace was a few bytes left over, which cameras leave too.

**Fix.** libjpeg lets a block run past its 64th coefficient, which no encoder does. A second pass over a sequential scan now looks for
that. In a progressive file, bytes left over between two scans are no longer taken for a camera's junk.

These many were accepted, of 57 copies of 19 photographs that each had 512 random bytes and no marker among them:

| kind | before | pass only if bytes are left over | pass always, as now |
| --- | --- | --- | --- |
| baseline | 20 | 9 | 6 |
| optimised tables | 36 | 12 | 11 |
| progressive | 11 | 8 | 8 |

All 57 sound copies with junk before their end marker were still read. The 6,500 sound photographs of the first trial were not tried again.

**A bound on the coefficients** came later. We gave 139 other photographs 512 such bytes, and tried three bounds on the copies that were still accepted. Each allows a whole step of rounding, and 32 levels of overshoot.

| accepted of 139 | before | a block's mean, as now | its energy | each of its pixels |
| --- | --- | --- | --- | --- |
| baseline | 19 | 1 | 0 | 0 |
| optimised tables | 12 | 1 | 1 | 0 |
| progressive | 8 | 8 | 8 | 8 |

We had expected the mean to catch few. But each is coded as a difference, so an error stays, and somewhere the rest of the picture passes black or white. It costs one comparison a block, which we could not measure. The others need all 64 values.
No block of about 1,100 sound files had a mean beyond black or white at all. They were wallpapers, `EliSchwartz/imagenet-sample-images`, and the cameras' own in `ianare/exif-samples`.

**Why not all.** JPEG has no checksum. The progressive files that pass hold only blocks that a real picture could have, so no bound can refuse them.

**Cost.** Roughly 20 to 30 ms of CPU for a JPEG of 2 MB, on a busy machine.

**Test.** `Viewer.MostJpegsWithRandomBytesInsideAreRefused` demands 57 of 60. It got 48 without the bound, and 19 without the pass.
