# Finding an image whose descriptors are all common

**Problem.** A copy with one descriptor changed must return its original. A logo that was published alone, and also
inside about 80 other images, was missing from a complete answer in one of two runs.

**Cause.** There were three, and each is enough by itself.

1. A lookup returns 4 of the 81 images that have its very code, by lot. So the logo gets a twentieth of the votes, like
   each of the others, and a search reads only `k` + 10 of them. The search widens its lookups only while it lacks
   results, and the others are results.
2. With 768 or more such postings a holder scans a sample, so even 255 hits could leave the logo out.
3. With keypoints, the logo and each picture that contains it had the same inliers and spread. So they had the same
   score, and the id decided which `k` were returned.

| option | why not, or why |
| --- | --- |
| widen every tied lookup to 255 hits | fails from 256 others on, and the logo's votes still only equal theirs |
| read every tied image | 21 KB for each, without bound |
| store the image's size in each posting | changes every stored posting, and fails when the others are as small |
| also store each image under the hashes of its two halves | exact, but two more writes for every publish, and no help for what is stored already |
| **ask for the code at the same ordinal** | the postings have what is needed already |

Only the last was built. An image's descriptors are sorted before they get their ordinals, so changing one moves each of
the others by at most one place. Any further descriptor that sorts lower moves it up.

When at least half of the 16 lookups that are sure to find their code are filled by exact hits, and at most one has no
exact hit, eight more lookups ask for only the postings with that code within one place of the query's ordinal. An
edited picture never meets the condition, so ordinary searches pay nothing. The holder reads every row with that
signature, which takes time in proportion to the others. Answers come in pages of 255 by image key, so their number has
no limit but the deadline, and a search that runs out of time is `partial`. An image in seven of the eight answers is
read, lowest ordinals first. For the third cause, a twentieth of a copy's score now follows the share of both pictures'
keypoints that matched.

`ALogoInManyImages` changes each of a logo's 24 descriptors in turn, among 80 to 1,000 others. Without the new lookups
the logo did not come first in 94 of its 96 searches. With them it does in all.

**A wrong guess.** We first read only `k` + 10 of the images found. With 400 others that each add one descriptor to the
logo, more than that have the very same ordinals, and only their records can tell. Now all that tie for first are read.

**What remains.** At first we read at most 200 ties and stopped paging at 1,024 images, both in silence. `ImagesThatTie`
lost the original among 1,000 ties. Now the only limit is the second, and an answer that it cuts short is `partial`. Such
a search reads up to 27 MB of records. Reading summaries first, to pick the images of the query's size, would cut that to
a hundredth. It needs a further kind of round, for a case that we have seen only in tests, so we did not build it.

Reading only the ties proved wrong too. [Now all that are listed are read](bugs/near-twins-hide-the-original.md).
