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

**Why not all.** JPEG has no checksum, and what is still accepted is a valid file of another picture. A bound on the size of coefficients
might catch more. We did not try it, since some encoders overshoot on purpose and we had too few sound files to set it by.

**Cost.** Roughly 20 to 30 ms of CPU for a JPEG of 2 MB, on a busy machine.

**Test.** `Viewer.MostJpegsWithRandomBytesInsideAreRefused`: 48 of 60 now, and 19 without the pass.
