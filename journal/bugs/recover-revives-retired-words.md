# `recover` brought retired words back to life

**Found by** the tester of the operator's tools, a model. It was also found by reading, as the mirror image of
[a word in mid-split](recover-during-split-hides-later-publishes.md), minutes before the report came.

**How it showed.** The range of the first word, long retired, lost its holders and was rebuilt. The first search at each of 30 new peers was then
complete and lacked its image. Their first publishes refilled the word, which split again by another plan, and the vocabulary forked for good.

**Cause.** A peer may know any part of the vocabulary, because a retired word's holders send it on. They did so by the word's stored ending alone,
and a rebuilt range has lost that.

**Fix.** A holder also asks the vocabulary that it knows, in all three places: it refuses postings and proposals, redirects lookups, and plans nothing
for a word that it knows to have retired. The tester proposed to write the endings back before the range serves. That needs a hook from the DHT into
the index, and would still miss a retirement that the holder hears of later.

**What remains.** A holder that has not yet heard of the retirement itself takes the word for live. Holders have the vocabulary by gossip, and a range is
rebuilt on peers that were its members or have run for a while.

**Cost.** Each lookup at a live word asks the holder's vocabulary once, in a hash table.

**Tests.** `ARetiredWordSendsOnAPeerThatHasNotHeardOfThat`, which failed without the fix, and on real peers
`test_newcomers_find_images_after_recover_of_a_retired_word`.

**Outcome.** A rebuilt word takes no plan until it is whole. If it turns out to have retired, its list is handed over, and if it has retired twice, [both plans stand](../mending.md#two-plans-for-one-word). The tests are `RebuiltWords.*`.
