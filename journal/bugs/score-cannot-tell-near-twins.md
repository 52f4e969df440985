# Other images tied with the original, or outscored it, for a copy with one descriptor changed

**Found by** the tester of listings, a model: eight copies, each retouched in 3 x 3 pixels, had the original's very score, and the id decided. The tester of the core, a model, found
more with keypoints and few descriptors. With up to 5 the answer was empty, and with 12 to 31 a bare part of the image came first. None needs a fault.

**Cause.** The promise is about equal descriptors, and no score asked about those. Geometry counts a descriptor that has changed a little like an equal one, needs 6 inliers, and
is capped by their number, while the score of bare descriptors, with which it is sorted, is not.

**Fix.** One rule states the promise. A *twin* has as many codes as the query, and all but one at most are equal. It scores just above 0.999, where no other image can, or just above 0.499
if it is too small to be called a copy. Its former score orders it among other twins. The testers had proposed a tie-break for the first case and the better of two verdicts for the second.
Neither puts a twin before an image that scores higher by the other measure.

**A slip.** An image that is identical to a `region` or a view scored 0.999, and so came after its twins, as the tester of this fix, a model, showed. It now scores above them.

**What remains.** Two images whose descriptors differ too little to change a code are both twins, and nothing stored tells which the copy came from.

**Cost.** No other image's score changes, so recall does not. Comparing two images of one size costs about 600 more comparisons of codes.

**Tests.** `APictureOfAnySize` failed without the fix at each of its six sizes.
