# Copies that filled the lookups hid others, in answers that claimed to be complete

**Found by** the tester of listings, a model, with 400 excluded or just removed copies. The tester of the core, a model, then showed a second cap of the
same function with eight versions of a photograph, which hid 3 of 48 crops that the same search had found before. Neither needs a fault.

**Cause.** A lookup returns four images. `Shortlist::worth_widening` asked for more where copies or withheld images filled those places, but only from the
first 24 such lookups, and only up to 255 hits. It assumed that nothing lay beyond either cap.

**Fix.** While results are lacking, every crowded lookup is widened, in rounds of about 6,000 hits. Those that are still crowded when the search ends count as
`unverified`, whether it ran out of time or of hits. So the answer is `partial`. A lookup whose last hit is too far to vote is not crowded. Without that, a
publisher who excludes itself from a small collection of its own would read all of it, and be told `partial`.

**Wrong first tries.** We counted every crowded lookup as `failed`. Among 400 copies all are crowded, and an answer in which none was answered is `busy`,
which throws away the results that were found. So we spared one. The tester of this fix, a model, showed that a search for twins that was cut short marked that very one, and that
`max_words=1` has none to spare: an idle network answered `busy` for good. Both now count as `unverified`, which is also truer, since the lookups were answered.

That tester also showed that 300 excluded images with one logo made every search for a picture with that logo `partial`. Lookups that are full at 255 hits now count only if a third of all are crowded. The price is that
an image which shares nothing with the query but such a small and common part can be missed in a complete answer, as it is when that part is known for an overlay.

**Not built then,** but [later](logo-in-withheld-images-hides-a-part.md). Paging past 255 hits would find the live copies, and not only admit that some may be missing. A holder ranks by signatures, which is only roughly by
distance, so a page has no exact end unless it reads every row of the cells. Until then, a publisher with over 255 copies of one picture gets `partial` for others' copies of it.

**Cost.** A search for a picture with at least 4 and fewer than `k` copies repeats up to all of its lookups with 24 hits, where it repeated 24 of them. Other searches are as before.

**Tests.** `AFewCopiesHideNoPartWhicheverLookupsItHas` and `MoreExcludedCopiesThanALookupReturnsMakeTheAnswerPartial` failed without the fix.
`tests/system/test_crowded_images.py` has that tester's cases, which failed with the first tries.
