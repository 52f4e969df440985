# A lookup in a swamped cell had no bound

**Found by** a tester of [the fix for common codes](common-code-hides-other-postings.md), a model.

**Cause.** A lookup reads on while postings have its very signature and the answer is not full of its very code. For a code one step from a very common one, that is every copy of the common one, each with a row that may be on the disk.

**Fix.** It stops after 65,536 postings, and its answer says so in a spare bit. The search counts that as `unverified`, and so is `partial`.

**Not taken.** Failing the lookup needs no bit, but makes a search `busy` for good if all its lookups are such.

**What remains.** The cell's signatures are still all compared, at 16 bytes each. Only the length at which a list splits bounds that.

**Cost.** Such a search was complete and slow, and is now `partial`. Searches pass over the stripes that a common code soon gets, so few should meet it.

**Test.** `StoreLookup.ACodeBesideAVeryCommonOneIsCutShortAndSaysSo`. It failed with the bound taken out and the new field kept.
It ended at the store, so no test followed the mark to the answer. It now asks on a spare core too, and `ASwampedCell.MakesAnAnswerPartialOnceALookupCannotReadItAll` asks whole peers.
One of them failed with the mark dropped at each of its five steps: the spare core, the wire, the gathering of several lists, the search's count, and the search for twins. See `tests/mutations/search_limits.toml`.
