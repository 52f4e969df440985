# A swapped photograph or a pasted mark

**Problem.** After [doubt](copy-verdict.md#doubt), 67 of 956 screenshots still had a false `copy`: the same page with another
photograph in it. And 88 of 1,200 photographs with an opaque mark were only `similar`. In 300 keypoints both cases are one
gap among many inliers, so whatever mended one made the other worse. The verdict needed to know more of the pictures.

**Method.** The sets and halves of that entry. The weights of the old signs stayed as they were, and only those of new
signs were fitted (`fit_doubt.py --only`). So an image that was stored without the new data keeps its old verdicts exactly.

## Comparing the pictures themselves

We first kept a grey *sketch* of 1,024 cells, laid one on the other under the placement, and fitted a tone curve
([program](experiments/grey_sketch.py)). A thumbnail would have given the same, but needs a JPEG decoder in the peer and a further read.

| signs from the sketches, on the tuning half | screenshots with a false copy, of 1,032 | marked copies lost |
| --- | --- | --- |
| none | 57 | 90 |
| how much differs, and how flat it and the rest are | 50 | 67 |
| also whether both pictures have an edge around it | 31 | 44 |
| the same with 2,304 cells of 4 bits | 30 | 49 |
| **no sketch, but the outlines of rectangles** | **16** | **32** |

We had expected the first to do it, since a label is flat and a photograph is not. It did little. Looking at the failures
gave the real difference. A swapped photograph has an edge around it in *both* pictures. Under a mark, the original runs
on without one. But at 32 cells across, any picture has steps as great as such an edge. Held out, the sketch left 48
screenshots, lost 43 marked copies, and lost 6 more of the other edited photographs than before.

## Insets

So the extractor looks for the edges, at 400 pixels, and keeps only the result. A **seam** is a row or column with sharp
steps along it. Four seams, or the picture's border, make an inset, and the 15 clearest are kept in 5 bytes each. That is
81 bytes at most against the sketch's 1,024, and shows nothing of the picture, which matters to whoever withholds thumbnails.

The verdict takes the inset that most lacks the inliers which it should have. If both pictures have it, that raises the
doubt. If only one has, that lowers it, and the more so the fewer insets the other has: in a page it may just have been missed.

| changed, on four of the tuning sets | the fit's loss |
| --- | --- |
| at first | 1,574 |
| a side is as clear as the mean of itself and its fainter half | 1,524 |
| fainter rectangles count, the border less, and detail inside less | 1,535 |
| from there: only the fainter half | 1,455 |
| from there: no weight for detail inside; 48 seams, not 32; less overlap; at least 5% of the picture | 1,503; 1,502; 1,489; 1,510 |
| from there: a step must be once or three times those beside it, not twice | 1,663; 1,538 |
| **all of these but the last row** | **1,435** |

We had thought that a page's many blank cards would crowd out its photograph unless detail had weight. They seldom did, and
the weight made us miss flat labels. Tuning read the pictures with another library than the extractor's; the results below are the extractor's.

## Results

| held out, pair by pair | before | with insets |
| --- | --- | --- |
| screenshots with a false copy, of 956 | 67 | 11 |
| edited screenshots with one, of 724 | 96 | 69 |
| shots of a scene with one, of 147; receipts, of 263 | 9; 0 | 9; 0 |
| false copies among 170,040 pairs with a shared overlay | 0 | 0 |
| opaque marks called `copy`, of 1,200 | 1,112 | 1,164 |
| the same with the marked picture published | 1,111 | 1,164 |
| other edits of photographs, of 6,900 | 6,794 | 6,797 |
| edited screenshots, of 956 | 930 | 924 |
| edited receipts, of 275 | 255 | 255 |

The first run on this half also let a pasted inset speak against a shared overlay. It had 15 screenshots and 1,173 marks,
but one false copy between two walls. We dropped that one weight and ran again, so this half has shaped the result that far.
Five of the six screenshots lost have a watermark across their photograph, which then looks swapped.

Finding insets takes 1.2 to 1.5 ms of an extraction's 50 or more. A search by descriptors does not meet them.

**What remains.** Only upright rectangles are found, so a page that is turned or photographed on a wall is judged as
before. Insets do not help with heavily edited receipts, of which the sketch won back 8. Neither helped with other shots
of a scene. Those that fail and that we looked at show a facade from nearly one place, which is all but a flat picture.
