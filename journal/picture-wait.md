# Reading a picture in a third of the time

Some or all of the code behind this entry was [left out](left-out-after-0.5.0.md).

**Problem.** On loopback the network is under a tenth of a search by picture. In release 96fc6b6 the rest was 60 ms for a small JPEG, 150 ms for one of 12 megapixels
and over a second for a HEIC. A profile showed that the checks for damage decoded JPEG and HEIC a second time, and that a command spent 45 ms loading 114 libraries.
An image's id is the hash of its features, so no bit might change. Each picture had to keep its own confined process.

## Result

`bench/picture_wait.py` on an otherwise idle AMD EPYC. The commits took three turns each, and these are the medians of the turns' means, in ms. Three peers, the extractor and the client shared the cores.
The files come from the 12 photographs of Debian's `mate-backgrounds`, which nothing was tuned on. The large ones are enlarged and given noise, to 2.4 MB a JPEG and 1 MB a HEIC of one tile.

| release → now (ratio) | small JPEG | 12 MP JPEG | 12 MP HEIC |
| --- | --- | --- | --- |
| HTTP, four cores | 64.0 → 20.8 (0.33) | 157 → 54.5 (**0.35**) | 1,462 → 264 (0.18) |
| its three turns now | 20.3 to 22.8 | 52.0 to 55.1 | 257 to 266 |
| `mosaic search` | 108 → 31.9 (0.30) | 195 → 54.7 (0.28) | 1,369 → 319 (0.23) |
| HTTP after 6 s, two files | 104 → 26.9 (0.26) | 193 → 60.8 (0.32) | 1,255 → 244 (0.19) |
| Python | 64.6 → 21.6 (0.33) | 152 → 48.5 (0.32) | 1,355 → 287 (0.21) |
| the page, with Chromium on those cores | 76.7 → 37.5 (0.49) | 176 → 85.6 (0.49) | 1,336 → 314 (0.24) |
| HTTP, one core | 60.2 → 31.6 (0.52) | 143 → 63.9 (0.45) | 1,387 → 773 (0.56) |
| `mosaic search`, one core | 105 → 44.6 (0.42) | 177 → 66.5 (0.38) | 1,467 → 819 (0.56) |
| `mosaic publish`, a second and a core | 13.4 → 26.7 | 5.9 → **14.9** | |

The targets were a third, and 25 photographs a second. The large JPEG misses both, and **one core alone misses the third everywhere**. On a busy machine, with four cores and
real files, HTTP gave 0.29 for 25 ImageNet photographs, 0.33 and 0.42 for 8 phones' JPEGs, and 0.33 and 0.24 for 5 HEICs.

## What each change gains by itself

Each row switches one thing off in the finished extractor. They took turns on those real files and four cores of a busy machine, so idle cores were scarce and differences under a tenth are noise.
Figures are the mean of each file's median, without the network.

| ms | small JPEG | 12 MP JPEG | 12 MP HEIC |
| --- | --- | --- | --- |
| everything on | 17.4 | 46.0 | 188 |
| libjpeg decodes, and ours only checks | 18.9 | 78.6 | |
| libjpeg decodes, and nothing checks | 17.7 | 58.0 | |
| libheif decodes, and libde265 checks again | | | 676 |
| one thread | 20.9 | 46.2 | 408 |
| no memory cleared and no threads started in advance | 24.1 | 51.5 | |
| AVX2 in place of AVX-512 | 18.8 | 46.6 | |
| SSE2 | 27.7 | 54.8 | |
| the full extractor, already running, in place of the one for JPEGs | 18.4 | 47.7 | |
| the release | 70.6 | 156 | 865 |

We would rather use libjpeg's Huffman decoder. But it is silent about the surest sign of damage, a block with over 64 coefficients. Ours saves two fifths against libjpeg with that check,
and a fifth even without it, so it stays. HEVC is still decoded by libde265: we only hand it the tiles, hear its warnings and convert the colours.

SIFT's sweep and our resizing have no switch. These figures are **the prototype's**, on one busy core, each row adding to those above.

| ms | small JPEG | 12 MP JPEG |
| --- | --- | --- |
| release | 70.8 | 139 |
| histograms, exponential and arctangent in vectors | 63.7 | 113 |
| blur and extrema in one sweep | 67.5 | 138 |
| our own Lanczos reduction | 55.8 | 115 |
| Huffman decoding and the check in one pass | 52.4 | 68 |
| the sweep's columns kept in registers | 47.5 | 63 |
| prefetching | 39.1 | 57 |
| grey, insets and panels in vectors | 38.2 | 59 |
| a child forked in advance | 36.8 | 57 |

## Roofline and profile

The floors are the prototype's estimates for one core at 2.9 GHz, 7.5 billion vector operations a second and 18 GB/s. The CPU times are from `perf` on the phones' JPEGs.

| ms, 12 MP JPEG | floor | now |
| --- | --- | --- |
| Huffman decoding: 3 million symbols of 7 cycles, one after the other | 7 | 15.6 |
| inverse transform and colours, in libjpeg | 3 | 4.3 |
| reduction | 0.3 | 2.8 |
| votes for directions: 0.8 million pixels of 5 cycles | 2 | 2.1 |
| descriptors: 0.4 million pixels of 10 cycles | 1.5 | 2.8 |
| planes, extrema, choosing, insets, panels and polarity | 4 | 14 |
| the kernel: fork, pages and wake-ups, partly before and after the wait, and with the timing script's share | 1.5 | 23 |

Three quarters of a HEIC's CPU time is in libde265. In publishing small photographs the extractor's code takes 46%, its kernel time 22%, and the peers and the command 20%.

## What failed, or was left

- **Huffman decoding in a second thread,** ahead of the transform and the reduction ([the change](experiments/jpeg_read_ahead.diff)). It could save 7 ms at most. Two series on the busy machine gave
  49.0 against 46.0 ms and 47.1 against 44.2, and its best times were no better. It passes 36 MB of coefficients between cores. It was not timed on an idle machine.
- In the prototype the sweep alone was slower, because its vectors spilled to the stack. Wider vectors gained little until prefetching.
- There, decoding at an eighth saved 5 ms of 31, and changed ids. Dropping the doubled octave for queries took 35 ms to 23, but a file could no longer be `identical` to itself.
- Not built: splitting a scan among cores by guessing where its codes fall into step, libavcodec for HEVC, and writing uploads straight into the extractor's file.

## The same bits

`bench/same_bits.py` compares the whole answer with the release's, for publishing, for searching and for damaged copies. No features changed in any run.
These runs came before the [rule for colour negatives](photographs-of-works.md#colour-negatives), which adds a view to some searches.

| our kernels, and cores | files | readings with the same features | with the same refusal |
| --- | --- | --- | --- |
| AVX-512, four | 666 public test files | 1,168 | 873 |
| AVX-512, one, by the program for JPEGs | 341 real photographs | 837 | 220 |
| AVX2, three | 140 made in ten formats | 388 | 189 |
| SSE2, two, also in libjpeg and the C library | 140 more | 393 | 183 |

In the first row, five further readings are [no longer refused](ordinary-files.md) and four are refused in other words. Three runs over all 3,347 public files were stopped before their ends.
The narrower instructions were forced on this one processor; no other was tried.

libFuzzer with the address and undefined-behaviour sanitizers ran for ten minutes each on a loaded machine, and found nothing: 301,015 inputs that compare our Huffman decoder with libjpeg's, and 98,964 for the parsers of PSD, raw and HEIF headers.
The reduction copies libvips 8.14's tiles, whose rounding settles ties, so tests compare it with libvips.

## What review found

- The process that waits for the first picture could be forked before `mosaic` had set the extractor's memory limit, and so had none. The small extractor starts fast enough to win that race on a busy machine.
  An existing test failed once, and fails always if `prlimit` is delayed. The first fork now waits for the first request.
- A HEIC whose colour is halved only across, turned by a quarter, was converted as if it were not turned. That gave wrong pixels, and wrote past a buffer. libvips cannot write such a file, so no test had one.

## A second pass at large JPEGs

A profile of publishing 69 phone photographs of 10 megapixels gave 62 ms in the extractor and about 7 in the peers and the command. The target of 25 a second allows 40 ms in all.

| ms of CPU, on a busy machine | before | floor | |
| --- | --- | --- | --- |
| Huffman decoding | 17 | 6 | a lookup of 8 cycles for two or three symbols, and a wrong branch for each of 300,000 blocks |
| the kernel clears 26 MB for the new process | 9 | 1 | the floor was measured by faulting in 24 MB that had just been freed |
| resizing | 8 | 2 | |
| libjpeg's transform and colours | 8 | 3 | its rounding is part of the ids |
| SIFT, the thumbnail and the rest of the kernel | 20 | 9 | |

The other floors are estimates. So the target lies at about half of the roofline's speed, and needs gains in every row. We took two rows, and added cores for searches.

| decoding and resizing 16 phone photographs; medians of 3 to 5 turns on busy cores | before | after |
| --- | --- | --- |
| rows are kept as bytes, and four taps share a vector | 27.0 ms | 24.8 |
| **groups:** one lookup gives two whole symbols and a third one's code | 24.8 | 22.0 |
| **stripes,** on three cores | 24.3 | 16.0, for 40% more CPU |

- The first groups were a fifth *slower*. The compiler had turned a coefficient's sign into a branch, which is wrong half the time. `__builtin_unpredictable` mended it.
- We also guessed that loads waited for the stores before them, and moved all loads first. That gained nothing: 23.9 ms against 22.0.
- Sums of whole values and weights in 4096ths are exact in floats, so their order is free. Translucent pictures keep theirs.
- The earlier second thread failed while passing coefficients between cores. Stripes pass only a position. A thread skims its stripe under a lock, which finds where the next one starts, and then
  decodes it with a libjpeg of its own. The skim is extra work, so only searches use stripes, and publishes do not.

`bench/picture_wait.py` then ran in turn with the release, on four cores of an idle EPYC. The 17 wallpapers were enlarged and given noise, to 2.8 MB each, and were not used in tuning.

| median (range) of three turns | release | without stripes | now | ratio |
| --- | --- | --- | --- | --- |
| 12 MP JPEG over HTTP, ms | 185 (180 to 196) | 61 (51 to 62) | 55 (47 to 56) | 0.29 |
| by `mosaic search` | 227 (224 to 227) | 63 (52 to 68) | 54 (46 to 57) | 0.24 |
| small JPEG over HTTP | 73 (64 to 80) | 26 | 26 (23 to 26) | **0.35** |
| by `mosaic search` | 116 (97 to 121) | 35 | 36 (34 to 36) | 0.31 |
| 12 MP publishes a second and a core, of 136 | 5.2 (4.7 to 6.4) | | **15.6** (13.8 to 16.3) | 3.0 |

This machine and these files were slower than the first table's, so compare ratios. Publishing rose from 2.5 to 3.0 times the release, which is within the turns' spread, and **still misses 25**.
The small JPEG, which these changes hardly touch, lies at the target's edge: 0.33 there and 0.35 here. The next steps would be to keep three of SIFT's six planes only as a window of rows,
which halves the pages, and a transform of our own in wider vectors.

`bench/same_bits.py` found no change in 7,168 readings of 1,406 files before stripes, or in 878 readings of 173 files with them. The fuzzer compared groups with libjpeg on 1.1 million inputs.

## A third pass, at the small JPEG

All of this ran on two cores of a busy EPYC, with the 17 wallpapers at 500 by 375 pixels, or at 12 MP with noise and 2.8 MB. They were also used in tuning.
On one core a small JPEG took 1.7 ms to decode and resize, 7.8 for the planes, 3.4 for points and directions, 0.4 to choose, 3.2 for descriptors, 1.1 to look for a negative and 0.45 to confine the process.

| change, each by itself | without | with | |
| --- | --- | --- | --- |
| the signs of a negative in vectors; they are measured last, with nothing beside them | 1.2 ms | 0.3 | kept |
| every other tap of the blur along a row is shuffled from aligned loads; the extractor's wait | 20.3 | 19.8 | kept |
| fused sums in resizing, which are exact; reading 12 MP, two series | 26.0, 27.6 | 26.8, 27.0 | kept, though within the noise |
| `mosaic publish` counts the cores that it may use, and not the machine's; a second, two series | 24.9, 26.4 | 27.0, 26.2 | kept: 3 extractors in place of up to 16 |
| [the waiting process reads a tiny picture](experiments/extractor_rehearsal.diff), to map its code; the wait | 19.8 | 19.8 | dropped |
| Huffman tables of 10 bits, to fit the first cache; reading 12 MP | 28.9, 26.6 | 29.9, 30.1 | dropped |
| of 12 bits | 28.9, 26.6 | 30.6, 27.6 | dropped |
| a block's coefficients are put in order by one shuffle at its end | 27.0 | 27.2 | dropped |
| [that, and bits fetched by their position](experiments/jpeg_fewer_instructions.diff) | 26.8 | 30.7 | dropped |
| resizing adds up four pixels' vectors together | 27.0 | 27.6 | dropped |

We had guessed that Huffman decoding was bound by its 58 instructions for each lookup, or by the cache. Neither held. That leaves the chain of lookups, which only two streams at once would shorten.

| `bench/picture_wait.py`, in turn | release | before | now | ratio to the release |
| --- | --- | --- | --- | --- |
| small JPEG over HTTP, ms, median of 4 rounds | 80.2 | 27.7 | 25.8 | 0.35 → 0.32 |
| of 9 rounds, ten minutes later | 83.4 | 24.3 | 23.6 | 0.29 → 0.28 |
| 12 MP publishes a second and a core | 4.7 | 13.2 | **13.1** | 2.8 |

The extractor's own wait fell from 21.5 to 19.8 ms. Both series over HTTP are under a third, but the machine's load moves the ratio more than these changes did. **Publishing still misses 25.**
In a profile at 82 ms a photograph, Huffman decoding took 19, SIFT about 18, the kernel 17 (12 to clear pages), the peers and the command 10, libjpeg 6 and resizing 4.

Not built: finding directions only for the 300 points that are chosen, of 1,400. It would save up to 2 ms. But the cut at the 5,000 strongest points counts every direction, so ids would be the same only almost always.
