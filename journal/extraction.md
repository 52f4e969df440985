# Which features the extractor keeps

**Problem.** An image gets about 300 postings. With the 300 strongest SIFT features, an early trial saw one line of
credit text take 219 of them, and a quarter crop shares few with its original because the strongest cluster.

**Method.** `bench/pictures`: 200 photographs from `EliSchwartz/imagenet-sample-images`, used for tuning only. Each
figure is the share of pairs that geometry called a copy, under the verdict rule of that hour. With 200 pairs, a
difference under 2 points is noise.

## Choosing

Features are picked one at a time by merit divided by crowding, where crowding counts the features already picked within
8% of the picture's size.

| merit | divided by | quarter crop | whole from quarter | two on a wall | combined edits |
| --- | --- | --- | --- | --- | --- |
| strength (OpenCV's own choice) | 1 | 82.5 | 87.0 | 66.2 | 88.0 |
| strength | 1 + 0.3c | 88.5 | 91.5 | 89.5 | 90.5 |
| strength × √size | 1 + 0.3c | 97.5 | 98.0 | 95.0 | 96.5 |
| strength × size | 1 + 0.3c | 98.5 | 98.5 | 95.8 | 97.0 |
| strength × √size | 1 + c | 97.5 | 98.0 | 95.8 | 96.5 |
| √(strength × size) | 1 + 0.3c | 99.0 | 98.5 | 97.2 | 97.0 |
| **√(strength × size)** | **1 + 0.1c + 0.05c²** | **99.0** | **98.0** | **98.2** | **97.5** |

Size mattered as much as spreading. We had planned a quota for each octave; one factor in the merit was enough. The
chosen row needs only a square root, which every processor rounds alike. Under it, two pictures with one two-line
caption share a median of 32 inliers, against 50 under the third row.

No gain, each against the third row: a radius of 5% or 14% (two on a wall: 94.8, 90.5), a penalty near the border
(94.5), a stronger penalty on a point's second direction (94.2).

## Working size

Every picture is brought to 160,000 pixels, which is 462 × 346 at 4:3. At 100,000 the four figures of the third row were
97.5, 97.0, 94.2 and 96.0, and at 250,000 they were 98.5, 99.0, 93.2 and 98.0. The features worth keeping are large, so
the 640 pixels of the first plan (307,000) buy little for twice the pixels. A fixed area, rather than a fixed longer side,
keeps a panorama's detail.

## Mirroring

| option | cost |
| --- | --- |
| ask every query twice | twice the lookups, for all searches |
| index both forms | twice the postings |
| **store one canonical form** | matches near the dividing line are lost |

The form is chosen by the sign of a sum that mirroring negates. On 20,941 true matches (tilt, reduction and JPEG 25),
noise changed that sign this often:

| sum | sign changed |
| --- | --- |
| upper rows minus lower rows | 11.4% |
| curvature (column × sine of the direction) | 10.0% |
| **gradient to the left minus gradient to the right** | **7.1%** |
| the best linear function, fitted to those same matches | 5.9% |

A table of 128 fitted weights was not worth one point. Without any canonical form the median inliers of the four edits
were 56, 55, 24 and 66; with it 54, 52, 22 and 60, and the copy rates were within a point. No bit records the flip:
geometry tries both handednesses.

## Cost and isolation

- Computing descriptors for 1,500 candidates and then choosing took about 220 ms of CPU a picture. Detecting, choosing and
  then describing 300 builds the pyramid twice and still took about 135 ms, with `mallopt` keeping the pyramids' memory
  (a sixth of the profile had been in the kernel).
- The first run used 2.9 s of system time: Debian's OpenCV loaded OpenBLAS, which starts a thread for each core. It is
  no longer linked.
- A process for each picture added over 100 ms, in loading 100 libraries. So the process stays for the next
  picture and goes after 5 idle seconds. The price is that a picture which takes over a decoder could see later ones.
- The request is an open file rather than bytes, so a scan of any length is streamed from disk.

## Our own SIFT, to the bit

A user who searches by picture waited 90 to 180 ms, of which the network took 3. In the profile of 40 photographs 70% was
OpenCV and 6% the copying that it caused: the pyramid was built twice, with 4-wide vectors, since its faster code rounds
differently on each processor. And ids hash the descriptors, so one changed bit would orphan every stored image from its file.

| option | verdict |
| --- | --- |
| OpenCV's AVX code, or a smaller picture | changes ids |
| the same, for searches only | a file would no longer find itself as `identical` |
| one call that detects and describes all candidates | one pyramid, but slower: see above |
| **write SIFT again, with the same order of operations** | one pyramid, and vectors of any width, since lanes are separate pixels |

The order of each sum was the whole specification. Four details are not in Lowe's paper: rows are blurred left to right but
columns from the middle outwards; the descriptor's length is summed in four lanes; the exponential and the arctangent are
approximations, which we still call; and if no chosen point lies in the doubled octave, descriptors come from a second
pyramid that was never doubled. Our first test forgot that last rule and failed, while the code was right.

Two shortcuts are exact. A sample whose 3 × 3 patch is flat has no curvature and would be refused as an edge, so the scan
skips it. And priorities only fall while features are chosen, so a lazy heap replaces 300 passes over all candidates.
Finding directions only for chosen points would not be exact, because the cap of 5,000 counts directions.

The whole output, thumbnail included, was compared with release 2569852's:

| pictures | the same bytes |
| --- | --- |
| photographs | 6,500 of 6,500 |
| blurred, tiny, thin, faint, two-tone, text, chequers, noise, tiled, framed, symmetric, drawn | 480 of 480 |
| wallpapers, and odd formats and colour modes | 93 of 94. The other is a float TIFF that was wrongly refused as blank |
| 4 of them under `qemu-x86_64` as Nehalem and as Haswell | all |

The compiler turns `pow(2, x)` into `exp2f`; the two agree on all 24 million floats that can occur. A test holds each set of
kernels against OpenCV itself.

On a busy machine a small photograph went from 95 to 41 ms. What is left is flat: libvips 21%, blurring 18%, descriptors
15%, extrema 11%. A large photograph gains less, since 64% of its time is now decoding and reducing, which must not change.

Pictures that we had not profiled gain less too. `bench/features.py` on a quiet machine, 8 peers and 10,000 images, three runs
each in turn, in ms:

| search | 2569852 | `ee0b85f` |
| --- | --- | --- |
| small copy, HTTP | 85, 131, 121 | 75, 54, 70 |
| the same after a pause | 218, 180, 228 | 120, 100, 132 |
| small copy, command | 197, 252, 256 | 121, 111, 120 |
| photograph, HTTP | 214, 211, 237 | 169, 168, 180 |
| photograph, command | 368, 353, 386 | 247, 219, 230 |

### Starting

A command starts an extractor for its one picture, and so does a peer after 5 idle seconds, which a benchmark that sends
pictures in a row never sees. That took about 75 ms of CPU more than a second picture:

| cost | ms | remedy |
| --- | --- | --- |
| libvips opens its modules, with ImageMagick and Poppler | 22 | it is given no home, and we open the HEIF module when no other loader fits |
| loading OpenCV, with OpenBLAS | 10 | the little that we still use is linked in |
| page faults | 12 | huge pages for `malloc`: 8,200 faults became 3,000 |
| loading libvips and its 100 libraries | 21 | none, short of building it ourselves |

## One file, one id

`cv::setUseOptimized(false)` and `vips_vector_set_enabled(false)` are the whole fix. 19 files (JPEG, CMYK, PNG with alpha
and 16 bits, TIFF, WebP, GIF, JPEG 2000, HEIC, AVIF) gave the same bytes natively with AVX-512 and under
`qemu-x86_64 -cpu Nehalem`. Under `-cpu Haswell` 18 did. The AVIF's decoded pixels differed there, before any code of
ours. AV1 decoding is exact by its standard, so we suspect qemu's AVX2, but had no real Haswell to check.
