# A made-up copy with blurred descriptors is only `similar`

**Open.** 0.5.0 has it too.

**Found by** the fixer of verdicts, a model, with a tester's judge of searches and a new seed. In five searches, a copy with up to 300 of 300 matching keypoints scored 0.42, so `min_score=0.5` left it out.

**Cause.** Not traced. The guess is the line for another print in `doubt_from`, for which many matches in place with distant descriptors are a sign. It was fitted on pictures, and no picture has shown this.

**Test.** None.
