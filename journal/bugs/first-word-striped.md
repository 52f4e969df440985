# A network's first images cut every later search to 16 lookups

**Found by** the testers of storage and of inputs, both models, with no fault.

**How it showed.** The first images repeated one descriptor, or were arrays of zeros. From then on each search looked up 16 descriptors. An edited copy found 75
of 100 photographs, against 100, in complete answers. Removing the images did not help.

**Cause.** A list that no centres can divide is striped, and searches pass over striped words. But a word is a region, and not one code. The first word's region is everything, and plans are final.

**Fix.** It has three parts. The first two mend a network that is striped already.

- Stop words make up the least breadth, and not only 16 descriptors.
- A code is no stop word if the stripes have split on its way and not been striped again. Such codes compete like any other, up to the least breadth, since each costs a read of every stripe.
- Before a word is striped, it splits in two: the common code with those near it, and all else. Codes lie on a sphere, so one border does that, between the code and four fifths of it.
  The word is narrow enough to stripe once that shorter code no longer leads to it. This needs no new kind of plan, and no memory of how a word came about.

A stripe also no longer takes in a neighbour by a border merge, which would have made a stop word of that neighbour too.

**A guess that we dropped on paper.** Both testers proposed close neighbours around the code as further centres. In 128 dimensions a few of them enclose nothing: a
pair on either side of the code keeps about three quarters of all codes. Sixty would do, but would cut the rest of the word along sixty arbitrary borders for good.

**What remains.** Levels are whole numbers, so the cut around a flat descriptor is wider: it took 29 of 1,000 made-up codes. A network whose first word is striped already goes on paying one read for each stripe.

**Cost.** A common code's list is handed over once more, and leaves one more word.

**Tests.** `StopWordsMakeUpTheBreadth`, `AWordWhoseStripesHaveSplitIsNoStopWord` and `FirstImagesThatRepeatOneCodeMakeStopWordsOnlyOfCodesNearIt` failed without the fix.
`SearchingAStripedFirstWord` covers a network that is striped already, through whole peers.
