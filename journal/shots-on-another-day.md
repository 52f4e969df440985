# Tourists' shots that are called copies

**Problem.** Among 841 photographs of Oxford, `mosaic copies` gave 21 pairs, and at least 19 are separate shots. The aim was at most 3, with no loss on edits or photographs of works. **We did not reach it, and changed nothing.**

Pair by pair there are 23, of which one may be a true copy (model-labelled). Most were taken from one spot, such as a church tower, or show something flat, such as a window. So one placement fits them, and the signs of parallax are silent. Only the light differs.

**Method.** We fitted one more line of [doubt](copy-verdict.md#doubt) to the pairs that are called copies now, cross-validated in four parts by picture. Rivals were those shots, five more pairs, and 1,331 pairs of their crops.
True copies were 7,504 edits of 300 photographs, 265 phone photographs of covers, 331 of [works in a gallery](photographs-of-works.md), and later drawn forms and stands.
[Twelve further signs](experiments/signs_of_another_day.diff) were on offer, such as the zoom, and the error in the keypoints' directions.

| line | pairs left, of 22 | covers lost | gallery lost | edits lost | pairs of two edits lost, of 7,286 |
| --- | --- | --- | --- | --- | --- |
| all signs | 1 | 19 | 27 | 107 | not tried |
| the same, with more margin | 6 | 1 | 3 | 22 | not tried |
| a network with 24 hidden units | 3 | 9 | 8 | 35 | not tried |
| ten signs, only where the best matches are poor | 9 | 0 | 1 | 7 | not tried |
| that, fitted with pairs of two edits | 8 | 1 | 1 | 3 | 122 |
| the same, with more margin | 17 | 0 | 1 | 0 | 65 |
| with more still | 20 | 0 | 0 | 0 | 11 |

The fourth row looked worth shipping. But it weighed heavily that each picture shows something beyond the other's edge, and all our edits lay within their original.
Two people's crops of one photograph do not. Once those were in the set, every useful margin lost 1 or 2% of them.

What tells these shots from a copy is that even their best matches are poor. Glare, blur and a second compression do the same. Three hundred codes do not seem to hold more.
A comparison of pixels might, and [the reasons against thumbnails](copy-verdict.md#doubt) would have to be weighed anew. Different fillings of one form were not tried.
