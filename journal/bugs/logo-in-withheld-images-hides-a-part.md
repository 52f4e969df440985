# A logo in over 255 withheld images hid a part, in a complete answer

**Found by** ourselves, as the price of [an earlier fix](withheld-copies-hide-live-ones.md).

**How it showed.** A publisher with hundreds of images that carry one logo excluded itself from a search. Another's image of that logo alone was missing, and the answer was not `partial`.

**Cause.** A lookup returned at most 255 images, and what filled under a third of the lookups was taken for a logo and not counted.

**Fix.** A lookup that is still crowded at 255 asks again for each eighth of the images, by their keys, and keeps the nearest 1,530. Pages by distance would have no exact end, but slices by key do.
A lookup that is crowded even then makes the answer `partial`, however few such there are. A long run of withheld records is read in growing rounds.

**Cost.** With over 1,530 excluded images that all have a part of the query, every such search is `partial`, after reading at least that many records. It used to claim to be complete.
A lookup may have one more byte, which a peer of 9d7d5af does not answer.

**Tests.** `ALogoInManyExcludedImagesHidesNoPartFromACompleteAnswer` failed without the fix. `MoreExcludedCopiesThanALookupReturnsMakeTheAnswerPartial` wanted `partial` among 300 copies. It now wants the hidden copy there, and `partial` among 1,600.
Both failed with the slices taken out, and again with a lookup that is full at 1,530 not counted. See `tests/mutations/search_limits.toml`.
