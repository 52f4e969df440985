# A word that was striped again and again made one search freeze its peer

**Found by** the tester of storage, a model, with no fault.

**How it showed.** Five times, two images that repeat one code were published and one was removed. Each time their word was striped 64 ways,
and 63 stripes merged again. A search then took 0.01 s after the third round and 3 s after the fourth. After the fifth its peer answered nothing.

**Cause.** `Vocabulary::words_for` walked the vocabulary as a tree, and it is a graph: 63 stripes lead to one pool, which is striped again.
That makes 63 to the power of the rounds steps, on the peer's own thread.

**Fix.** It enters each word once, with a stack of its own. The same mistake was in two more places, both within reach of an imported file:

- `heir_of` and `has_reunited` recursed as deep as divisions were nested, and overflowed the stack. They now stop at 64 levels and call the
  family divided. That is always safe, since a lookup then asks the stripes, whose merges lead it to the pool.
- The words found were compared one by one with all earlier ones. They are now in the same table as the words entered.

A plain set of visited words would have done for this bug. The walk also notes which words are on the present way, because that is how it tells a
[loop](vocabulary-loop-ends-network.md) from two ways to one word.

**Cost.** A lookup that meets stripes allocates a table. One that does not is as before.

**Tests.** `AWordThatIsStripedAgainAndAgainCostsOneVisitOfEachStripe` did not end within 15 s without the fix, and `StripesMayBeNestedToAnyDepth`
crashed. On real peers, `test_a_word_that_is_striped_again_and_again_does_not_freeze_a_search`.
