# When geometry says `copy`

**Problem.** Two pictures with one caption or frame share 30 to 170 inliers, and a true copy on a wall may have 10. So
inliers alone cannot decide. Nor can the area of their hull: a frame's hull is the whole picture.

**Method.** `bench/pictures/check_pairs.py` on the tuning photographs: 200 true pairs for each of 20 edits, and strangers
with the same overlay. The figures in docs/matching.md are from other photographs.

## Spread

A grid is laid over the part where the two pictures overlap under the placement found.

| rule | false copies | true copies missed |
| --- | --- | --- |
| 1. A cell agrees if it has one inlier. The grid's size follows the inliers. Weighted to the middle | of 1,560 pairs each: frame 320, watermark 336, tiled watermark 183, wall 156, meme 93 | 51 of 3,600 |
| 2. A cell agrees by the share of its keypoints that are inliers. The grid's size follows the keypoints | 1 of 10,920 | 84 |
| 3. The same, after features were spread better, and two harder overlays were added | wide frame 106 of 1,560, central badge 7 | 55 of 4,200 |
| 4. The less of two means: the whole grid, and a narrow window on its middle | 0 of 14,040; but 10 of 118,040 once edited queries were paired with the strangers too | 137 |
| 5. The worst of five windows, and few inliers need more spread | 0 of 118,040 | 125 |
| **6. Keypoints weigh by size, blank parts count, one window follows the inliers** | **1 of 118,040** | **166** |

Rule 1 was the obvious one and failed badly: few inliers gave a coarse grid, which a frame fills. Each later rule looked
finished until the test got harder, so trust rule 6 only for overlays like those in `edits.py`.

Rule 5 looks better here, but only on the photographs that made it. On 300 new ones it called 98.7% of easy edits copies,
short of the 99% wanted, and gave 41 false copies among pairs with a shared overlay. Nearly all were pictures with little
detail, for opposite reasons:

- Their small keypoints are JPEG noise, never match, and were taken as evidence against a true copy. Now a keypoint under
  2% of the picture counts by its area.
- A picture ended where its keypoints ended, so a badge on a black picture passed for a crop of any picture with that
  badge. Now the picture's real size is used. That moved the overlap's middle off the frame on a wall (45 false copies),
  so one window follows the inliers instead. Following them with all five let colour charts through (40).

On that second set rule 6 gave 4 false copies and missed 1 easy edit in 300. Its price is fewer `copy` verdicts for small
paintings on a wall (92.5% against 96%).

Of rule 6's misses, 70 have an opaque badge over the middle and 23 a watermark tiled all over. "Everything matches but the
middle" describes both a badge on a copy and two paintings in one wide frame. We chose against false copies: the badged
picture is then `similar`, and its score still puts it first. The strangers' tail crosses the threshold of 0.37, while
the true copies' median is about 0.8. [Doubt](#doubt) has since replaced that threshold.

What did not help: weighing a cell by the keypoints that both pictures have there (a sky against a texture then says
nothing: 83 false copies against 1); a finer grid when inliers are many; subtracting a coarse grid's blur.

## Doubt

**Problem.** Spread asks whether there are inliers everywhere, and look-alikes have them. Half of all real receipts had
another receipt as a `copy`, and so did half the screenshots of one page and the shots of one scene.

**Data.** All was split in two before we looked: receipts by shop, screenshots by page, shots by scene, and photographs
by file. Two receipts are one document if shop, date and total agree. Tuning had 363 receipts, 258 pages, and 134 shots:
Herz-Jesus and entry from `openMVG/SfM_quality_evaluation`, `alicevision/dataset_monstree`, Berlin from `mapillary/OpenSfM`,
kitchen and fern from `facebookresearch/vggt`, ET from `snavely/bundler_sfm`, the Freiburg frames in
`magicleap/SuperGluePretrainedNetwork` and a Middlebury pair. To these we added drawn invoices, pages of dense text, scenes
with pasted things that move, and flat drawings, whose generators were not kept. Held out were castle, fountain, Lund, flower, room, Kermit and the
tourists' photographs from the same sources, `openMVG/ImageDataset_SceauxCastle`, the tower in `naver/mast3r` and another
Middlebury pair. The Oxford affine scenes stand for real photographs of flat things, four in each half. The held-out half was run once.

| option | result |
| --- | --- |
| compare thumbnails under the placement | not built. Some listings have none, a publisher chooses its own, the peer would decode strangers' JPEGs, and the receipts that are hardest to tell apart differ in digits that 160 pixels cannot show |
| one threshold on one measure | none separates. Inliers miss their place by a median of 0.2 pixels in copies and 2 in other shots, but by 0.65 after heavy edits, and the tails overlap |
| boosted trees on 40 measures, cross-validated | 44 of 363 tuning receipts kept a false copy, and 28 of 4,029 true copies of photographs were lost |
| a network with 24 hidden units, on 25, cross-validated | 42 receipts, and 33 of 8,633 |
| the greatest of four weighted sums of the same 25, not cross-validated | 22 receipts, and 20 of 8,633 |
| the same, with misses measured after a weighted refit and against each keypoint's noise, and with blankness | 12 receipts, and 10 of 8,633 |
| **seven sums of 21 measures, one of which replaces the threshold on spread** | below |

Each sum is one way to be another picture, so a failure can be traced to a line of `doubt.cpp`. The weights within a line
are a fit to correlated measures, and their signs need not make sense one by one. The floor on spread fell from 0.37 to
0.25, with the last sum deciding in between. That wins back more copies than the other six lose.

| held out, pair by pair | spread alone | with doubt |
| --- | --- | --- |
| receipts with a false copy, of 263 | 140 | 0 |
| screenshots with one, of 956 | 522 | 67 |
| shots with one, of 147 | 83 | 9 |
| false pairs: receipts, screenshots, shots | 1.7%, 45%, 13% | 0, 4.2%, 0.3% |
| false copies among 170,040 pairs with a shared overlay | 0 | 0 |
| true copies of photographs found, of 6,900 in 22 edits | 6,678 | 6,794 |
| of those, with a badge over the middle, of 300 | 194 | 263 |
| the worst change for any of the 22 edits | | 1 of 300 lost |
| crops of two photographs against each other, of 804 | 803 | 791 |
| opaque marks on otherwise equal pixels, of 1,200 | 1,159 | 1,112 |
| Oxford scenes, of 20 | 18 | 18 |
| edited receipts, of 275 | 273 | 255 |
| edited screenshots, of 956 | 945 | 930 |
| microseconds to compare an easy copy: medians of three runs on a busy machine | 218 to 288 | 294 to 392 |

Searches on four peers gave the same 0, 67 and 9. Pairs that lack the spread cost what they did. We aimed for under 2% of queries with a false copy in each kind, and reached
that only for receipts. Shots reach it by pairs, and screenshots by neither count until [insets](insets.md).

**Wrong guesses.**

- An earlier fit left only 6 of 1,032 tuning screenshots with a false copy, and lost 2 of 509 stickers. It had learned that our
  rival screenshots were equal pixel for pixel outside the photograph, while our stickers had been through JPEG once
  more. A drawn test exposed it: with stickers on equal pixels it lost 251 of 334. Once both were in the set, 57
  screenshots had a false copy. Most failures that we looked at in tuning were pages made of pictures, where a small pasted photograph *is* a sticker.
- Real screenshots alone did not teach it pages of dense text, nor real shots a single thing that has moved far.
- A sum extrapolates. One doubted an all but identical image because its keypoints all pointed one way, as print's do.
  The three sums about gaps now count only if there is a gap.

Two more sums were added later, for [forms and stands](bugs/rescanned-form-is-a-copy-of-others.md).

## Placement

Each of the 16 best pairs proposes a shift, turn and scale, mirrored and not, so nothing is random. The best proposal is
refined by least squares in four rounds, each of which pairs up all keypoints again with a looser limit on the codes'
distance. A second placement is tried if the first gives no copy, because the first may be the overlay's.

| model | result |
| --- | --- |
| affine only | as many copies found, but weak spread (under 0.63) for 12 of 200 walls seen from 35°, against 2 |
| homography from 10 inliers, else affine | a fit to one colour chart's strip bent across the whole picture: a false copy |
| **homography always, with keypoint directions as equations and a pull towards flatness** | neither fault, and one code path |

16 seeds did as well as 32, and 64 suggestions as 128. A comparison takes 0.15 to 0.3 ms, on a busy machine.

## Through the network

The first run found every edit first for 96% or more, except two paintings on a wall: 73%. With `k=60` it was 97%, so
pruning was not the cause. The 40 published photographs of the same wall outvoted the paintings and filled the shortlist.
Descriptors that match a verified overlay now stop voting (`Shortlist::mark_overlays`), which gave 96.5%.

On a third set it was 89.3% again, whatever `k` or `exhaustive`. The second painting had just missed the verdict, scored
about 0.15, and was dropped as faint. Scores below a copy's now measure how nearly the spread sufficed, which gave 96.0%.
Since that set had then shaped the score, we ran a fourth once, on photographs never edited in tuning: every edit
was found first for 96% or more, 99.7% of easy ones were called copies, and 1 of 6,000 gave a false copy. After later
changes to the shortlist's thresholds a fifth set gave 95.3%, 99.3% and 6 of 6,000. Version 0.2.0, on a set made again
with that seed, gave 95.0%, 99.7% and 1 of 6,000. With doubt and the
[closer look](closer-look.md), the held-out set gave 98.0%, 99.7% and 0 of 6,600, which docs/matching.md reports.
