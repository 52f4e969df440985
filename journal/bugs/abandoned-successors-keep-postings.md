# The successors of a handover that a recovery gave up keep their postings (now only while their images live)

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

**Fix.** The lists ask the records, by [spot checks](../../docs/formats/repair.md#spot-checks). That needs no knowledge of how a posting went astray, so it also covers what an overruled side wrote.
A list that is all dead goes at its first check. A lone stray among a full-size peer's two million postings takes about two months, by arithmetic.

| option | why not |
| --- | --- |
| Sweep every list after each recovery | 120 billion questions at full size, and the images are mostly removed later |
| Sweep the lists to which no plan leads | It misses the successor of a merge, which is live, and postings of another filing |
| Save a live image's posting again at a higher version, then erase the stray below that | A later repair sends the body's old version. If the same plan then runs again, the tombstone kills it. Room is not worth that |

**What remains.** The copies stay while their images live. `AbandonedSuccessors.WouldGiveBackTheirRoom` keeps that as its expected failure, and requires that they go with the images.

**A like case, not traced to its end.** Wide seed 11 once left five postings at four holders after a `recover`, under a word to which their filings did not lead. All five also lay in their right place, and no answer was wrong. Later changes redrew that run.
