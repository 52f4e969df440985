# A valid HEIC or AVIF was called damaged

**Found** as a lead while the fixes were tested, with the conformance file `C008.heic`. 9d7d5af has it too.

**A wrong guess.** We suspected the [new check for damage](unseen-damage-replaces-the-sound-picture.md). These files never reach it.

**Cause.** libheif 1.15 says "Invalid input" of some valid headers, and we passed that on as damage. It wants data for a picture that is only derived from another (`iden`), cannot read a header
whose box runs to the file's end, and takes a picture in layered HEVC for a missing one.

**Fix.** If libheif calls the header invalid, but the outermost boxes are whole and nothing lies past the file's end, the refusal says that this is a rare variant. So does that of a grid whose tiles are of an unknown kind.
Such files are still not read: that needs a newer libheif.

**Other files.** We tried 503 from `nokiatech/heif_conformance`, `AOMediaCodec/av1-avif`, `AOMediaCodec/libavif`, `link-u/avif-sample-images` and `bigcat88/pillow_heif`, and the later pages of those that have any.
Fifteen were called damaged, and now four are: three that were broken on purpose, and one that was made to show a decoder's bug. Only the last is refused by the new check.
Of the later pages, one with a colour profile of no bytes is still called damaged, since libvips fails on it without a word. We also made 63 files with alpha, grey, 10 and 12 bits, thumbnails, several pictures,
other subsampling and lossless coding. All were read. Grids and sequences are among the 503.

**The first fix named a wrong cause in turn.** A tester of the fixes, a model, zeroed a part of a header, and the file was called a rare variant. The two cannot be told apart, so the refusal now names both.
The test has that case, and failed on it before.

**Cost.** That refusal is less definite. Its code is the same.

**Test.** `Viewer.AValidHeicOrAvifThatCannotBeReadIsCalledRare` failed without the fix. The grid was checked by hand only, with page 6 of `multilayer002.heic`.
