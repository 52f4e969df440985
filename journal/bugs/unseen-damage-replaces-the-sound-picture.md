# Damage that no decoder saw replaced the sound picture

It is the rest of K9, and is **fixed wherever the cache can tell damage from an edit**.

**Found by** the project's own [trial of JPEGs](jpeg-with-random-bytes-is-accepted.md), and by a tester of the fixes, a model, [for the other formats](zero-filled-heic-replaces-the-sound-one.md).

**How it showed.** A file rots, and still decodes, to another picture. `mosaic publish --replace` takes that for a rescan, and removes the sound image.

**Cause.** These formats have no checksum. But HEVC and AV1 do show damage: their arithmetic decoders never fall back into step, so the last block and the end of the data do not meet.
libde265 only warns of that and libheif does not ask. For AV1 libheif prefers dav1d, which does not look.

**Fixes.**

1. The coded items of the wanted page are decoded once more, by libde265 and libaom themselves, and their verdicts count.
2. An animated WebP with zeros in place of a later frame is refused. libwebp passed over them as chunks of an unknown kind.
3. Damage in place leaves a file's length as it was, and compressing another picture next to never does. The cache notes each length, and a sync keeps
   the earlier image of a compressed file that shows another picture in just as many bytes. This needs no decoder, so it covers JPEG, WebP, GIF and JPEG XL too.
4. At first that guard left out a file that was given alone, published the rotten picture beside the sound one, and exited with 0. Now the file fails before
   anything is written, alone too, and only `--force` overrides that.
5. Rescans of a TIFF, BMP or JPEG 2000 often have one length, so these need a second sign. A disk that rots leaves the time of modification as it was.
   A third sign was [tried and undone](force-advice-brings-back-a-pages-thumbnail.md), since it refused retouched scans: 127 bits, each from the hash of every 127th word of the file.
   A plain XOR of the words came before that. Repeated rows cancel in it, and `test_a_withdrawn_thumbnail_returns_only_by_force` showed two pictures of tiles being taken for rot.

These many were accepted as another picture, of 30 copies of 15 photographs each:

| damage | HEIC before | now | AVIF before | now |
| --- | --- | --- | --- | --- |
| one bit | 27 | 0 | 26 | 0 |
| 512 zeros | 27 | 0 | 22 | 0 |
| 512 random bytes | 25 | 0 | 24 | 0 |

57 sound files gave the same features as before. They came from x265, libaom, rav1e and SVT-AV1, and had grids, tiles, alpha, several pages and 10 bits.
[Some 500 files of other makers](valid-heif-called-damaged.md) were tried later. Both signs break the standards, but an AV1 encoder that ends its tiles wrongly would now be refused.

**Why not all.** Flip one of the bits that give a JPEG coefficient's value, and the result is byte for byte what an encoder would write for a slightly different picture. The same holds for the bits that HEVC and AV1 store plainly.
No reader can refuse such a file without refusing a sound one. Only its history tells them apart, and not always: turning a photograph by its orientation tag keeps the length too.

**What is left.**
- Without the cache, under a name that the user chose. The network keeps nothing of the file, so the command sees just what it sees after a rescan. Refusing would
  stop every replacement from a second machine, or from a job that keeps no cache. A cache of 9d7d5af has no lengths, so the first sync after the upgrade is unguarded.
- A TIFF, BMP or JPEG 2000 that was written anew with other bytes, however few. For an uncompressed file, that is byte for byte a retouched one.

**Not taken.** Refusing when most blocks of the file, or most descriptors, are as they were. It would catch the second case, and also every retouched scan,
and every document with one rescanned page.

**Cost.** A HEIC or AVIF is decoded twice. At 700 pixels that was lost in the noise of about 130 ms, and large ones were not measured. Building needs `libde265-dev` and `libaom-dev`.
The cache has two more lines for each image.
A JPEG that was turned by its orientation tag needs `--force` to replace its earlier image. So does a TIFF's rescan where all files are given one time.

**Tests.** `Viewer.AHeicOrAvifWithOtherBytesInsideIsRefused`, `AnAnimatedWebpWhoseLaterFramesAreZerosIsRefused` and the tests of rot in `tests/system/test_broken_downloads.py` failed without the fixes.
Six cases of `test_a_sync_keeps_the_sound_picture_where_the_length_tells_nothing` are expected to fail, for those that are left.

**Outcome.** Closed by [the sync that does not guess](../sync-as-a-plan.md). The length is now in the network, and the time of modification is not asked. A TIFF, BMP or JPEG 2000 of its old length fails if it keeps 3 features exactly, so a retouched one needs `--force` after all. A listing from before the notes is not replaced by a sync. All six cases pass.

**Still open** is damage that changes the length, and that no decoder sees. An uncompressed file is then byte for byte a sound one of another picture.
`test_a_file_that_was_copied_as_text_does_not_replace_the_sound_one` is expected to fail.

**After 0.6.0.** [Only a copy replaces a picture](../refusing-in-a-sync.md), and that test passes. Damage that changes the length and leaves the look still replaces, until the sound file is back.
