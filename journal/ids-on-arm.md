# Ids on Arm

**The problem.** An image's id is a hash of its descriptors, so one grey level in one pixel can change it. The package for arm64 must give a file the id that amd64 gives it.

**The check.** qemu's user mode has no seccomp, and the extractor reads nothing unconfined. An option to skip the filter would weaken the product, and leave the filter itself untried on Arm.
So `make test-arm64` boots Debian's kernel on an emulated Cortex-A72 with the real package. That took 35 minutes of CPU for 221 pictures, so CI does not run it.

These are 17 photographs, each in every form, and how many had the same id. The first count is from the emulated machine. The second is from qemu's user mode, with a scratch link of the extractor that has no filter.
The emulated machine has not run since these fixes, and neither has run since resizing began to work from bytes.

| form | at first | now | cause |
| --- | --- | --- | --- |
| JPEG as shipped, in CMYK, or in a TIFF; PNG | 16 | 17 | `cv::normalize` stretches a faint picture, and on Arm it fuses the multiplication and the addition |
| JPEG at 1,100 pixels: baseline, progressive, or in Display P3; GIF | 17 | 17 | |
| HEIC, AVIF | none was read | 17 | The path of libvips' module included the sysroot |
| PNG of 16 bits, lossless JPEG 2000 | not tried | 17 | |
| lossy WebP | 9 | **9** | Probably libwebp's scaler for NEON. At least 92% of the descriptors are the same |
| lossy JPEG 2000 | 7 | **7** | Probably fused arithmetic in OpenJPEG. At least 97% are |
| lossy JPEG XL | 1 | **1** | Probably the same in libjxl. At least 70% are |

Our own SIFT and resizing were the suspects, and had no fault: they are compiled without fusing. The stretch is now ours too, and a test shows that it rounds as OpenCV did on x86 for all 32,640 ranges, so no id has changed there.

**The last three stay unlike.** We would have to build those decoders ourselves, and lose Debian's security updates for the code that most needs them. Decoding WebP at full size and scaling it ourselves might cure that one, but would change the id of every large WebP that is published.

**The sysroot.** Debian's multiarch would install the Arm libraries into the machine, where a conflict could remove its own. `scripts/make-sysroot` only downloads and unpacks them, in 81 s.
The profile that is recorded on x86 is used for Arm too, without the splitting of functions. Nothing has run on a real Arm processor, and emulation on x86 shows neither its speed nor its weaker ordering of memory.
