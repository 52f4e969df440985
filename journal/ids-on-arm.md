# Ids on Arm

The reduction of WebP and the refusals below were [left out](left-out-after-0.5.0.md). [Our own builds](#our-own-builds) have taken their place.

**The problem.** An image's id is a hash of its descriptors, so one grey level in one pixel can change it. The package for arm64 must give a file the id that amd64 gives it.

**The check.** qemu's user mode has no seccomp, and the extractor reads nothing unconfined. An option to skip the filter would weaken the product, and leave the filter itself untried on Arm.
So `make test-arm64` boots Debian's kernel on an emulated Cortex-A72 with the real package. That takes about 45 minutes of CPU, so CI does not run it.

**The result.** At ff3bbc5b `make deb-arm64` and `make test-arm64` ran whole. Of 17 photographs in 19 forms, 272 had the same id, and the 51 of three forms were refused. A network of three on Arm found a picture under its amd64 id.
After resizing began to fuse its exact sums, 20 of 20 files gave the same features in qemu's user mode.

These are 17 photographs, each in every form, and how many had the same id. The first count is from the emulated machine. The second is from qemu's user mode, with a scratch link of the extractor that has no filter.

| form | at first | now | cause |
| --- | --- | --- | --- |
| JPEG as shipped, in CMYK, or in a TIFF; PNG | 16 | 17 | `cv::normalize` stretches a faint picture, and on Arm it fuses the multiplication and the addition |
| JPEG at 1,100 pixels: baseline, progressive, or in Display P3; GIF | 17 | 17 | |
| HEIC, AVIF | none was read | 17 | The path of libvips' module included the sysroot |
| PNG of 16 bits, lossless JPEG 2000 | not tried | 17 | |
| WebP | 9 | see below | libwebp's reduction for NEON halves each factor, and so drops its last bit |
| lossy JPEG 2000 | 7 | refused | OpenJPEG's lossy wavelet computes in floats, which Debian's compiler fuses on Arm |
| lossy JPEG XL | 1 | refused | libjxl computes in floats, and takes the processor's approximate reciprocal |

Our own SIFT and resizing were the suspects, and had no fault: they fuse nothing that rounds. The stretch is now ours too, and a test shows that it rounds as OpenCV did on x86 for all 32,640 ranges, so no id has changed there.

## WebP

| option | |
| --- | --- |
| tell libwebp that there is no NEON | its build for arm64 is made to use NEON always |
| link its archive, and set its pointers to the portable code | loses Debian's security updates |
| decode at full size, and use our own resizing | changes the id of every large WebP that is published |
| **decode at full size, and repeat the arithmetic of libwebp's portable reduction** | 150 lines, written after its source at 1.2.4. It holds the whole frame: 1.5 to 4 bytes a pixel |

The build for Arm defines `WebPDecode`, which libvips then calls, so animations need no code of their own. amd64 keeps libwebp's reduction, and a test there compares the two on 400 shapes.

## What is refused

Neither library can be told to round as on amd64. Building them ourselves would lose Debian's updates, and the approximate reciprocal differs by processor.

- A JPEG 2000 is read if its header names the reversible wavelet and no tile chooses its own.
- A TIFF in JPEG 2000 is always refused: 2 of 5 that libvips had saved as lossless gave other pixels.
- A recompressed JPEG has the header of a lossless JPEG XL. So Arm decodes the frame once more, in floats, and reads it only if every value is whole.

## A wider look, at pixels

Ids hide most differences, and emulated SIFT is slow. So we hashed the working picture in qemu's user mode, with the new reduction and before the refusals.

| files, some of which both refuse | compared | other pixels on Arm |
| --- | --- | --- |
| wallpapers in 37 forms: WebP of four kinds, Lab, floats, CMYK, alpha, profiles, AVIF, HEIC | 185 | 15, all of kinds that are now refused |
| the test pictures of `python-pillow/Pillow` and `libvips/libvips`; BMPs among them were not read, for want of gdk-pixbuf's list of loaders | 385 | 1, a JPEG 2000 |
| `link-u/avif-sample-images`, and the HEICs of `ianare/exif-samples` | 68 | **1** |

**Two doubts are open.**

- libheif converts colours in floats. In 16 files at full size, 2 of 57 million values differed on Arm, and both files kept their ids. So an AVIF, or a HEIC that libheif decodes, may on rare occasions get another id.
  We did not refuse a whole format for that. The cure is to state the identity matrix in a copy of the file, so that libheif passes the planes through, and to convert them as `plain_heic.cpp` does.
- **A lossy JPEG XL has no single id even on amd64.** Of four files, three had another id on an emulated Nehalem, which cannot fuse, than on our EPYC. One had on an emulated Haswell.
  qemu's reciprocal is not that of a real Intel processor, and none was tried. Any cure changes published ids, so it needs a new features version.

## Our own builds

We had written that neither library can be told to round as on amd64. The compiler can: `scripts/make-arm-decoders` builds Debian's sources without fused operations, and libwebp and libjxl without NEON.

| option | |
| --- | --- |
| decode WebP at full size everywhere | Changes the id of every large WebP on amd64, and helps no other format |
| refuse those formats on Arm | Takes away what works on a network of Arm alone |
| **private builds in the package for Arm** | No id changes on amd64, and no code of theirs is ours. Debian's security updates reach them only with a new package, but they run confined |

Of 132 files in 17 forms, in qemu's user mode, 61 had the id of amd64 with Debian's builds, and 129 with our four decoders. The last three were TIFFs in JPEG 2000, whose colours libvips converts, so libvips is built too, and Little CMS with it. Then all of 204 files in 26 forms agreed.
`mosaic-extract-former` is the same program with Debian's builds. It gives the former ids.

Two traps: OpenJPEG's release build has `-ffast-math`. And Meson gave libvips a search path of its own, which made it load Debian's libwebp again.

## The build

Debian's multiarch would install the Arm libraries into the machine, where a conflict could remove its own. `scripts/make-sysroot` only downloads and unpacks them, in 81 s.
The profile that is recorded on x86 is used for Arm too, without the splitting of functions. Nothing has run on a real Arm processor, and emulation on x86 shows neither its speed nor its weaker ordering of memory.
