# After `recover`, two survivors returned images whose removal they held

**Found by** a tester, a model, from an exception in the guarantees. One of eight peers was off while 120 images were removed. It and one other survived.
After `recover`, searches and `GET` returned 30 to 41 images whose removal the catalogue had kept, until a third peer joined.

**Cause.** A rebuilt range withholds its records until it has saved the catalogues' removals. Saving takes three holders, so with fewer the range showed all that it had.

**Fix.** With fewer than three, each holder reads the catalogue entries of its records once, and remembers which lack a removal. It declines those, and the ones that it has yet to check.

| other option | why not |
| --- | --- |
| Decline all records | Two survivors must be able to read what they have |
| Store the tombstone at this holder alone | The repair would take the listing for ended, and never send the tombstone to the others |

**Cost.** Reads wait for that check. An image that lacks a removal is `busy` until a third peer has joined, even if it has other listings.

**Test.** `AfterRecovery.TwoSurvivorsShowWhatTheyHaveExceptWhatTheirCatalogueHasRemoved`.

**Expected to fail.** `RecoveryByTwo.EndsWithCompleteSearches`, since rebuilt ranges stay `partial` while fewer than three peers run.
