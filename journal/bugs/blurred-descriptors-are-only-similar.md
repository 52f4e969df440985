# A made-up copy with blurred descriptors is only `similar`

**Open.** 0.5.0 has it too.

**Found by** the fixer of verdicts, a model, with a tester's judge of searches and a new seed. In five searches, a copy with up to 300 of 300 matching keypoints scored 0.42, so `min_score=0.5` left it out.

**Cause.** Not traced. The guess is the line for another print in `doubt_from`, for which many matches in place with distant descriptors are a sign. It was fitted on pictures, and no picture has shown this.

**Test.** `test_a_copy_with_every_keypoint_in_place_is_a_copy_though_its_descriptors_are_blurred` is expected to fail. It takes descriptors of uniform noise.
With ones as sparse as SIFT's, every blurred image that a search found was a copy.
