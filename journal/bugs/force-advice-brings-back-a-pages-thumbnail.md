# A retouched TIFF was refused as rot, and the advice brought back a thumbnail

**Found by** a tester of the fixes to syncs, a model. It was caused by [the guard against rot](unseen-damage-replaces-the-sound-picture.md).

**How it showed.** A retouched speck, or at some widths a long scratch, was refused. The advised `--replace --force` served another page's withdrawn thumbnail again.
A sound file that was put back after its rotten state had been published was called damaged.

**Causes.** A small retouch is, byte for byte, a little damage. `--force` meant both that the file is sound and that thumbnails return. The guard did not ask which picture came first.

**Fixes.**
1. The comparison of bytes is undone. Retouching is far more common than damage that gives a file a new time.
2. With `--replace`, `--force` brings back no thumbnail. The advice also says if removed pages would return.
3. A picture that the cache saw before another is not that one's damage.

**Not taken.** Advising `--no-thumbnails`, which withdraws those of all pages. Sparing thumbnails only while `--force` overrides the guard: giving the command twice would bring them back.

**Cost.** A TIFF, BMP or JPEG 2000 with a few wrong bits and a new time replaces the sound picture again. Whoever gave `--replace --force` to get thumbnails back needs a second command.
No file is read a second time for the cache any more.

**Tests.** The tests of a retouched document, a backup and a scratch in `tests/system/test_advice_of_syncs.py` failed without the fixes. Three cases of `test_broken_downloads.py` are expected failures again,
each beside a new one that keeps the file's time. The rot of `test_muddled_syncs.py` now keeps it too.
