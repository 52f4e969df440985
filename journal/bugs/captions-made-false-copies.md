# A shared caption made false copies, and a frame hid the original

**Found by** the tester of the searches, a model, with bare descriptors of drawn pictures. No release had it.

**How it showed.** Twelve unrelated pictures had the query's two-line caption, and nine were returned as copies at 0.73. With a frame, they pushed the original out of a complete answer.

**Cause.** [An earlier fix](shared-logo-erased-four-copies.md) limited an overlay to 15% of the query, and two lines of text take about 21%. A test said so, and we wrongly changed its input.

**Fix.** Overlays are discounted as in version 0.5.0, with two differences.
The discount decides only whether an image is a copy, and a copy's score. One that is left `similar` scores by its whole weight, and so stays in the answer.
And a part that outweighs the best other match ten times is no overlay. Ten is not tuned: it keeps the old verdicts as widely as the earlier bug, with 250 against 20, allows.

**Cost.** Four bare copies with 200 of 300 descriptors become `similar`, just under 0.5, once another image has the other 100. They then follow it, and `min_score=0.5` leaves them out. Nothing tells that from a frame and its original.

**Test.** `VerdictsTest.TheOriginalBeatsPicturesThatShareOnlyItsCaption` has its caption of 220 descriptors again.

## An attempt to end that cost, not kept

The cost is an open bug. `test_an_image_with_the_rest_of_a_bare_query_leaves_four_copies_their_verdict` is its expected failure.

**What cannot be told.** If the four have nothing in common beyond the query, their descriptors are laid out just as those of four pictures in one frame. Any rule is wrong for one of the two.

**Idea.** Real copies of one picture also agree beyond the query, and pictures with one caption should not. The [patch](../experiments/copies_count_as_one_sharer.diff) counts images as one sharer
if 40% of their descriptors that the query lacks agree, unless the shared part is lettering. On the photographs for tuning, that joined 40% to 80% of true pairs, by the edit. It joined 10% of the pairs in one wide frame, and at most 1% under other overlays.

**Measured** on three real peers, with other photographs from ImageNet. Each of the first three rows has 252 bare queries under nine overlays, whose originals are published. Each figure is without, then with the patch.

| | original first | false copies | true copies |
| --- | --- | --- | --- |
| one other picture carries the overlay, in four sizes | 226, **215** | 539, **676** | 252, 252 |
| four other pictures do | 213, 212 | 596, 623 | 252, 252 |
| twelve do | 226, 224 | 595, 643 | 248, 248 |
| 40 collages of a picture with five copies and another | | 0, 0 | 237, **239** of 240 |

**Why not.** It won back 2 true copies, and made 212 false ones. Four sizes of one framed picture agree beyond the query just as copies do, and so does the part of a frame that the query's descriptors missed.
We had guessed that the bug was common in collages, but it cost at most 3 of 240 copies. False copies from large overlays are the far greater error of bare searches.
