# A shared caption made false copies, and a frame hid the original

**Found by** the tester of the searches, a model, with bare descriptors of drawn pictures. No release had it.

**How it showed.** Twelve unrelated pictures had the query's two-line caption, and nine were returned as copies at 0.73. With a frame, they pushed the original out of a complete answer.

**Cause.** [An earlier fix](shared-logo-erased-four-copies.md) limited an overlay to 15% of the query, and two lines of text take about 21%. A test said so, and we wrongly changed its input.

**Fix.** Overlays are discounted as in version 0.5.0, with two differences.
The discount decides only whether an image is a copy, and a copy's score. One that is left `similar` scores by its whole weight, and so stays in the answer.
And a part that outweighs the best other match ten times is no overlay. Ten is not tuned: it keeps the old verdicts as widely as the earlier bug, with 250 against 20, allows.

**Cost.** Four bare copies with 200 of 300 descriptors become `similar`, just under 0.5, once another image has the other 100. They then follow it, and `min_score=0.5` leaves them out. Nothing tells that from a frame and its original.

**Test.** `VerdictsTest.TheOriginalBeatsPicturesThatShareOnlyItsCaption` has its caption of 220 descriptors again.
