# Real photographs of a work, stereo cards, squeezes and colour negatives

**Problem.** A trial with 132 real gallery photographs called 76% of them `copy` and 19% only `similar`, though our drawn walls gave 99.7%.
That set was held back, and **this change has not been measured on it**. The aim was 92%, with no more false copies on forms, stands and scenes.
Our first attempt, which most of this page describes, raised false copies. [The last section](#bringing-false-copies-back-down) has today's rules and figures.

## Data

`bench/pictures/make_gallery.py` pairs 95 scans of the Galleria Estense (`spina95/Painting-detection`) with 317 frames filmed there by phones and
action cameras (in the history of `GianlucaMancusi/Paintings-Recognition-VCS`). OpenCV's SIFT at 1,600 pixels says which work a frame shows, so
**frames that are too hard for that are left out**. This gave 111 sightings of 47 works, each cut with some wall, cut close, and uncut if the work is large.
Works with even numbers were for tuning. We saw the release's failures among all of them before splitting. A second set, never used in tuning, pairs
close-ups from Ghent's Museum of Fine Arts with photographs of the whole (`VerleysenNiels/Project_Computervisie`).

Receipts, pages, scenes, forms, stands and overlays were made anew in two halves, from the sources of the [first verdict](copy-verdict.md#doubt).
`make_hung.py` also hangs each in a drawn gallery and squeezes it, so that no fit can learn that whatever hangs on a wall is a copy.

## Why they failed

The release called 73 of the 111 a copy. Of the rest, 15 looked like another shot, since a wide lens moves points as parallax does. 12 lacked spread,
from glare, shade or an oval frame. 11 were taken for a page, a stand or an overlay. No single threshold was at fault.

## Options

We no longer have all the pictures to which the present weights were fitted, so a refit of those could have lost what they knew. Each option instead adds a second verdict for
near misses, with one weighted sum for each kind of rival. Figures are the tuning half's, with margins chosen so that false copies of forms, stands, prints and plain shots stayed below the release's.

| second verdict | with wall, of 62 | close, of 62 | scan as query, of 60 | uncut, of 40 | false hung or squeezed shots, of 4,508 |
| --- | --- | --- | --- | --- | --- |
| none | 37 | 38 | 41 | 26 | 35 |
| only if the work lies inside the query, or is stretched | 46 | 40 | 36 | 35 | 30 |
| for all near misses | 51 | 51 | 50 | 35 | 34 |
| the same with five new signs, such as agreement in the middle | 51 | 51 | 51 | 35 | 35 |
| after straightening | 54 | 51 | 52 | 36 | 26 |
| not straightened, and hung shots count little | 54 | 54 | 56 | 35 | 105 |
| straightened, and hung shots count little | 59 | 56 | 57 | 36 | 109 |
| **chosen: between the two straightened ones** | **58** | **54** | **56** | **36** | **64** |

We had guessed that the wall around a work would be the telling sign. It made the search from a scan worse, and the fit did better without it.
Straightening fits a smooth bend to the inliers' misses, moves the query's keypoints, and pairs them up again, twice. Depth has edges, which no smooth bend explains.

## What the held-out half showed

The first run gave 47 of 49 photographs, but **false copies of pages rose from 27 to 58**, and those of forms and stands by 2% and 3%. The tuning half had only 26 pages.
Three rules that are not fitted now close the second verdict to print that is not squeezed, to pictures with the very same pixels, and to a swapped inset. The first alone
did not suffice: on a third set of new pages they still rose from 107 to 128. So both later sets have shaped the rules against false copies. No held-out photograph changed by them.
The first verdict's sum for another shot was raised by 1, to pay for the second's mistakes. Raised by 3, it lost 2 of 20 real photographs of flat things.

| pair by pair | pairs | release | now |
| --- | --- | --- | --- |
| held-out works, with wall | 49 | 35 | 47 |
| cut close | 49 | 34 | 46 |
| uncut | 26 | 19 | 24 |
| Ghent | 113 | 109 | 111 |
| drawn gallery, held out | 900 | 619 | 721 |
| third set: edited photographs | 4,950 | 4,777 | 4,778 |
| of those, with a badge over the middle | 150 | 122 | 119 |
| third set: edited pages, forms and stands | 3,056 | 2,791 | 2,791 |

| false copies, release → now | tuning half | other half | third set |
| --- | --- | --- | --- |
| forms | 157 → 153 | 212 → 218 | 174 → 171 |
| stands | 98 → 95 | 87 → 90 | 124 → 123 |
| pages | 10 → 6 | 27 → 32 | 107 → 103 |
| receipts | 293 → 277 | 36 → 29 | |
| shots of a scene | 57 → 37 | 16 → 14 | |
| hung or squeezed shots | 35 → 64 | 5 → 19 | |
| shared overlays | 0 → 0 | 5 → 5 | 1 → 1 |

The halves count hung and squeezed rivals too. The rises in the other half are squeezed rivals (7 forms, 5 stands and 9 pages more), which the release refused along with their true copies.
**A photograph of a print of the neighbouring shot is now called a copy more often:** 41 of 4,922 such pairs, against 28.

Four peers gave the same counts for the gallery. Six further `copy` results there were neighbours on the wall, and really in the frame (model-labelled).
A copy costs what it did. On a busy machine a near miss took about 0.6 ms in place of 0.3 for a form, and 0.16 in place of 0.13 for a shared overlay.

## Stereo cards

The second view offers a partner for every keypoint, far from where the placement puts it, so the verdict saw a moved thing. Now a pair has not moved if a tenth of the
inliers have a second partner at that offset. By itself this took one view against its card from 18 to 99 of 100, and changed no false copy.

## Squeezed pictures

| by itself, pair by pair | of 100 at half their width |
| --- | --- |
| release | 11 |
| a keypoint's direction is placed as a gradient is, and its size by the area | 44 |
| the same, with seeds at half and twice the width | 56 |

The first was a plain mistake: under a squeeze a direction of 45° turns to 27°, where we expected 63°. The second verdict, which knows the stretch, does the rest.
A stretched view of the query would give more inliers, but nothing in a picture says that it is squeezed, so every search would pay for two more views.

## Colour negatives

The guess at a picture's polarity takes warm colours for a positive, so the mask fooled it every time. Our negatives are drawn, and **no real film was tried**.

| rule | of 200 negatives | of 2,500 photographs |
| --- | --- | --- |
| nearly all pixels are orange | 78% | 5.1% |
| the lightest parts are orange | 90% | 12.2% |
| **the same, and no part is dark** | 90% | 3.3% |

A red thing is blue on the film even through the mask, which the first rule overlooked. The shipped limits are a little looser than the last row's.

| called `copy` on four peers, of 100 new photographs | release | now |
| --- | --- | --- |
| one view, for a published card | 27 | 99 |
| a card, for a published view | 8 | 100 |
| half the width | 7 | 87 |
| half the width, cropped | 11 | 84 |
| colour negative | 0 | 91 |
| views of an ordinary search | 1.26 | 1.31 |

## Bringing false copies back down

**Problem.** We had accepted more false copies of hung and squeezed shots because such rivals seemed rare. But a false `copy` is a wrong answer, and a missed one is still shown as `similar`.

All sets were made again, with each shot hung and squeezed four times and compared in both directions. That showed the rise to be larger than we knew: 733 → 1,460 on 18 scenes.
The gallery came out with 108 sightings and other cuts, of which the first attempt calls 95 a copy, or 88%. So its 95% had been partly luck.

| each row adds to the one above; 18 scenes | false, of 54,704 hung shots | false, of 54,704 squeezed | gallery, of 108 | squeezed photographs, of 430 |
| --- | --- | --- | --- | --- |
| release 96fc6b6 | 465 | 268 | 68 | 188 |
| first attempt | 631 | 829 | 95 | 397 |
| a stretch adds doubt in the first verdict, and excuses less in the second | 447 | 392 | 94 | 319 |
| a miss is measured in the picture that shows it longer | 432 | 323 | 93 | 307 |
| the sum for another shot is fitted again, with a margin of 1 | 372 | 321 | 92 | 337 |
| **a squeezed picture must lie within the other; margin 1.2** | **359** | **160** | **91** | **319** |

- **Margins alone failed.** The third row was tuned on 8 scenes, where squeezed shots fell to 82 against the release's 127. On the other 10 they were 310 against 141, most of them from one hand-held video.
  Those 10 then joined the tuning, and we collected 15 more for the check.
- **A drawn test found a plain mistake.** A squeezed shot was a copy in one direction only. Misses were measured in the stored picture, and at half its width that hides half the parallax of a step to the side.
- **The refit** chose two signs that the first had passed over: misses along one line, and how poor the best matches are. It had eight times the hung rivals. A gallery photograph weighed 6, a hung or
  squeezed shot 0.5, and its rival 0.25. Only works with even numbers were fitted, but we saw the others' counts while choosing margins.
- **Overhang.** Whoever squeezes a picture keeps all or part of it, while a neighbouring shot also shows something new. The corners may stick out by 1.2% on average.
  At 1%, 1.5% and 3% the false copies were 132, 198 and 275, and the true ones 281, 328 and 334. Two overlapping crops, one of them squeezed, are now only `similar`.
- Raising the first verdict's sum for another shot by 1 or 2 also worked, but lost 7 or 30 of 3,200 ordinary edits. Doubt in proportion to the stretch lost 2.

The check was run once, after the last change. Its scenes are from the examples of `facebookresearch/vggsfm`, `CUT3R/CUT3R`, `yyfz/Pi3`, `mint-lab/3dv_tutorial` and `cvg/Hierarchical-Localization`.
Its shops, forms, stands and photographs were not used for these rules either. The pages were, with other photographs in them.

| false copies, pair by pair | pairs | release | first attempt | now |
| --- | --- | --- | --- | --- |
| shots of a scene | 4,477 | 19 | 15 | 9 |
| hung | 20,544 | 96 | 185 | 89 |
| squeezed to 48% to 62% | 20,544 | 49 | 233 | **52** |
| squeezed to 62% to 85% | 5,136 | 22 | 42 | 16 |
| forms: plain, hung and squeezed | 11,684 | 227 | 242 | 189 |
| stands | 5,820 | 136 | 138 | 115 |
| pages | 5,238 | 57 | 63 | 47 |
| receipts | 27,587 | 1 | 1 | 1 |
| shared overlays | 21,270 | 0 | 0 | 0 |

| true copies | pairs | release | first attempt | now |
| --- | --- | --- | --- | --- |
| gallery works that were not fitted: with wall | 48 | 35 | 43 | 42 |
| cut close | 48 | 37 | 46 | 44 |
| Ghent, made again and smaller | 20 | 12 | 13 | 13 |
| drawn gallery | 615 | 437 | 514 | 506 |
| photographs at about half their width | 215 | 86 | 195 | 168 |
| other edits of photographs | 3,200 | 3,108 | 3,108 | 3,104 |
| edited forms, stands and pages | 1,574 | 1,318 | 1,315 | 1,314 |
| the same hung | 1,348 | 507 | 492 | 453 |
| the same squeezed to 62% to 85% | 1,348 | 585 | 591 | 464 |

Every kind of rival is at or below the release in sum, and one row of shots is 3 above it. **The 92% is missed:** all 108 gallery photographs give 84% with their wall, and 89% cut close.
The other price is that tilted or squeezed print is `similar` more often than in the release.
