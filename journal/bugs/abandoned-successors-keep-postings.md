# The successors of a handover that a recovery gave up keep their postings (open; it costs room)

**Found by** the promise check: `run --partitions --wide --peers 16 --rate 20 --seed 380105 --faults recover_beside_live_holders`. No answer was wrong. But 120 s after
every image had been removed, four peers still stored 42 postings each.

**Wrong guesses.** That a merge chose a new filing and left the old one's postings, or that a word in a rebuilt range refused handed-in tombstones. A dump of one store showed
all 42 under a single word outside the rebuilt ranges, at versions of the first epoch. They were of 15 images, none of whose records had been lost.
Seed 380202 left 395 under six words outside the rebuilt ranges. The fault publishes 120 images just before the cut, so a split is likely to be under way.
On 32 peers, seed 380301 left 482 under seven words. It also left one each under two more, which were not traced, and may have another cause.

**Cause.** Only a word's holders store its plan. If a recovery rebuilds the word without them in the middle of a handover, nothing leads to the successors any more, so no
lookup, removal or sweep reaches what was copied there. The test below shows that. That the real runs were this case is inferred from the dumps: the logs name no unfinished plans.

**Cost.** At most the list's length, for each handover that was under way in a lost range.

**Why they are not simply erased.** A successor of a merge is a live word. A stripe's plan can be proposed again with the same successors, and tombstones there would then kill
the real postings. And a successor's holder cannot tell an abandoned handover from one that is still running, or from a retirement that it has yet to hear of.

**Left to try.** Step 12 of the repair already gathers every plan. A list that no plan leads to could be handed over to its postings' own words, but dead postings would go
along. So it needs a question to each image's record, as step 15 has, from records in any range.

**Test.** `AbandonedSuccessors.WouldGiveBackTheirRoom` has the expected failure. The promise check excuses nothing.
