# A superseded replacement lost its thumbnail, size and keypoints

**Found by** the tester of records, a model, with a checker of serial orders. Letting a loser count as having gone just before the winner caused it.

**How it showed.** Two replacements of one listed image overlapped. One brought a new thumbnail and size, and the other bare descriptors. Both got 200, and the old ones stayed, in 30 of 30 races.

**Cause.** The loser asked what the winner's image *has*, and not what the winner *brought*. It also never asked about its own image, whose geometry outlasts the listing if another name lists it.

**Fix.** A replacement notes whether it brought a thumbnail, and how detailed a geometry. A loser of the same image that brings more takes a turn. A loser of another image reads that image's record,
and takes a turn if it is listed with a geometry that the loser may correct.

**Not chosen.** Comparing with the stored thumbnail needs no new field, but then every racer with a thumbnail of its own needs a turn.

**What is left.** A winner that is the image already listed keeps its thumbnail, although the loser's turn would have ended that listing first. Nothing is lost by that.

**Cost.** Up to 6 bytes in a replacement's listing. A loser with keypoints or a size reads its own record once. Listings without the new fields count as having brought nothing.
The turns make [large races `busy`](racers-with-listed-images-are-busy.md) if the images are listed elsewhere with another size.

**Tests.** `tests/system/test_racing_replacements.py`, which failed for the tester before the fix. `Replacements.AThumbnailOrSizeIsSavedBesideARivalThatOnlyKeepsTheOldOne` and
`ALoserCorrectsTheSizeOfAnImageThatHasAnotherName` failed without it. The mutation is `superseded-loses-a-thumbnail`.
