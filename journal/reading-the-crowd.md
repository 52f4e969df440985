# A search reads every copy

A search used to end with `k` copies, so [weaker ones hid the best](bugs/weaker-copies-hid-the-best.md).
[A later design](sounding-the-crowd.md) changed how a crowd is told, and reads less of one that shares only a part.

## Options

Only the last was built. The others were rejected by reasoning.

| option | verdict |
| --- | --- |
| count only copies above `min_score` | mends nothing without that option |
| widen the lookups once | moves the bug from 20 copies to 50 |
| bound a hidden image's score by the last hit | a score with keypoints counts agreeing pairs, however near, so distances bound nothing |
| rank the crowd by its hits, and read the best | hits lack an image's size and geometry. Telling half of the lookups from two thirds takes nearly all of them, at 5 KB for each image against 19 KB for its record |
| **follow 40 lookups to their last match, and read all that recur** | exact for what it sees, and `partial` past 1,530 images |

It happens when nothing else is left to do, and at least four images were read. It is skipped if `k` results are twins or identical, since nothing beats those.

## What it leaves out

Copies must fill a quarter of the lookups. Otherwise every bare query with a famous logo would follow it to the limit, and be `partial` for good.
So among many copies that share less than that, the best was missed, until [smaller crowds were followed too](bugs/copies-of-a-small-part-hid-the-best.md).
Pictures that are no copies must fill nine tenths, since forms and frames fill most, and a copy shows in the rest. Neither share was tuned.

## Measurements

Four real peers on two cores held 530 photographs from ImageNet, of which 40 had one caption and 40 one logo, and 100 edits of each of five more. Each figure is before, then after.

| queries | | with keypoints | bare |
| --- | --- | --- | --- |
| 100 light edits, 100 with the caption, 100 with the logo | original first | 300, 300 | 300, 300 |
| 200 heavy edits | original first | 199, 199 | 197, 197 |
| all, with 200 unpublished photographs | a false copy, or `partial` | 0, 0 | 0, 0 |
| 30 with 100 copies | the same best ten as with `k=200` | **2, 30** | **11, 30** |
| | median ms, of one run on a busy machine | 9, 41 | 5, 16 |

So the bug was the rule for much copied pictures, and needed no posters. Such a search now costs a record for each copy, and a round trip or more for each widening.
On far links that [ran into the deadline](bugs/many-copies-outlasted-the-deadline.md) at first.
Another search that has read four images counts its hits twice more, and sends nothing more.
