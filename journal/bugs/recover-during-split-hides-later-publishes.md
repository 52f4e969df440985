# After `recover` of a word in mid-split, later publishes could not be found

**Found by** the tester of the core and the tester of the operator's tools, both models, independently.

**How it showed.** The four holders of a word died while it was being split, and the operator ran `recover`. Publishes through a peer that had
published during the split were then acknowledged, and no search by a copy found them: 10 of 10, with audits of 0 copies.

**Cause.** A writer that is refused by a frozen word remembers the plan, and sends later postings straight to the successors. It remembered for
ever, since a frozen plan is final. But only the word's holders store the plan. The rebuilt word had none, so lookups stopped there.

**Fix.** What one peer remembers of a word must not outlive what the word's holders say.

- A remembered plan is trusted for 2 s, which is less than a lease. After that the write goes to the word again.
- Every 30 s the peer offers such plans to their words again, until it hears that they have retired. A rebuilt word that has no plan yet takes it
  up, which also brings back what had been saved at the successors before the loss.
- The mirror image was there too: [a word that had retired](recover-revives-retired-words.md).

**What was considered and dropped.** The tester proposed to drop the plan when the epoch of the word's range changes. The writer learns of epochs
by gossip, and never contacts that range while it skips the word, so it would have had no bound. The first version offered stale plans at every
review. Among many peers that would poll a long handover's first holder every two seconds from all of them.

**What remains.** If no survivor has met the frozen word, or the rebuilt word splits anew first, the postings at the old successors stay out of
reach. They are part of what `recover` warns of, since the lost peers alone held the way to them.

**Cost.** During a handover, a peer's write to that word takes one more round trip every 2 s, where it took one in all.

**Tests.** `APeerThatKnewThePlanOfAFrozenWordPublishesWhereLookupsGo`, which failed without the fix.
On real peers, `test_publishes_after_recover_of_a_word_in_mid_split_are_found`.

**Outcome.** The rebuilt word [gets back](../mending.md) every surviving image's postings before it takes any plan, and searches are `partial` until then. So nothing depends on the old successors.
