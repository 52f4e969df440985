# A HEIC panorama was refused for memory that it did not need

**Found by** the tester of inputs, a model, on real peers.

**How it showed.** One of 16,896 × 2,048 pixels got 413.

**Cause.** libvips limits a side to 16,384 pixels, and libheif calls that an error of memory.

**Fix.** That limit is lifted, since ours apply. libheif's remaining limits are named as the decoder's. The brands `mif2`, `miaf` and `MiHE`, another lead of that tester, are read too.

**Tests.** `OrdinaryFiles.AHeicPanoramaMayBeWiderThan16384Pixels` and `AHeicMayHaveAnyOfItsFormatsBrands`.
