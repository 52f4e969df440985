# Damage that no decoder saw replaced the sound picture

It is the rest of K9, and is **fixed for HEIC and AVIF and for syncs, but not for a file that is given alone**.

**Found by** the project's own [trial of JPEGs](jpeg-with-random-bytes-is-accepted.md), and by a tester of the fixes, a model, [for the other formats](zero-filled-heic-replaces-the-sound-one.md).

**How it showed.** A file rots, and still decodes, to another picture. `mosaic publish --replace` takes that for a rescan, and removes the sound image.

**Cause.** These formats have no checksum. But HEVC and AV1 do show damage: their arithmetic decoders never fall back into step, so the last block and the end of the data do not meet.
libde265 only warns of that and libheif does not ask. For AV1 libheif prefers dav1d, which does not look.

**Fixes.**

1. The coded items of the wanted page are decoded once more, by libde265 and libaom themselves, and their verdicts count.
2. An animated WebP with zeros in place of a later frame is refused. libwebp passed over them as chunks of an unknown kind.
3. Damage in place leaves a file's length as it was, and compressing another picture next to never does. The cache notes each length, and a sync keeps
   the earlier image of a compressed file that shows another picture in just as many bytes. This needs no decoder, so it covers JPEG, WebP, GIF and JPEG XL too.

These many were accepted as another picture, of 30 copies of 15 photographs each:

| damage | HEIC before | now | AVIF before | now |
| --- | --- | --- | --- | --- |
| one bit | 27 | 0 | 26 | 0 |
| 512 zeros | 27 | 0 | 22 | 0 |
| 512 random bytes | 25 | 0 | 24 | 0 |

57 sound files gave the same features as before. They came from x265, libaom, rav1e and SVT-AV1, and had grids, tiles, alpha, several pages and 10 bits.
**No camera's file was tried,** since none was at hand. Both signs break the standards, but an AV1 encoder that ends its tiles wrongly would now be refused.

**Why not all.** Flip one of the bits that give a JPEG coefficient's value, and the result is byte for byte what an encoder would write for a slightly different picture. The same holds for the bits that HEVC and AV1 store plainly.
No reader can refuse such a file without refusing a sound one. Only its history tells them apart, and not always: turning a photograph by its orientation tag keeps the length too. So a file that is given alone still replaces its earlier image, as the way to say that it is sound.
The guard also lacks what the cache lacks, and leaves out TIFF, BMP and JPEG 2000, whose rescans often have one length. A cache of 9d7d5af learns the lengths at its next sync.

**Not taken.** An unchanged time of modification would show rot in any format, but a broken-off copy has a new one, and some archives give all files the same.

**Cost.** A HEIC or AVIF is decoded twice. At 700 pixels that was lost in the noise of about 130 ms, and large ones were not measured. Building needs `libde265-dev` and `libaom-dev`. The cache has one more line for each image.

**Tests.** `Viewer.AHeicOrAvifWithOtherBytesInsideIsRefused`, `AnAnimatedWebpWhoseLaterFramesAreZerosIsRefused` and `test_a_sync_keeps_the_sound_picture_of_a_file_that_has_rotted` failed without the fixes.
`test_a_rotten_file_that_is_given_alone_keeps_the_sound_picture` is expected to fail.
