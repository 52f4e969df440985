# The only copy outside one machine is erased before its fill, if it is over an hour old

**Outcome.** [The floor](../floor.md) ended all of it, and the pruning below is deleted with its tests. Such a copy is now filled on top, and no word splits while one machine is alone.
`Handover.TheOnlyCopyOutsideOneMachineKeepsThePostingsOfAWordThatWouldSplitInItsAbsence` and `test_lone_machines.py` check that. The rest of this page is the way there.

**Found by** a fixer, a model, in the simulator, while it fixed [a wider bug](returning-holders-erase-the-only-copies-elsewhere.md). The tester of the core's fixes, a model, then showed it on real peers.

**How it showed.** Four peers shared a machine, and two had one each. Those two came back on full disks with their calendar two hours on. They erased their copies, and losing the large machine
then lost 32 to 34 of 60 images.

**Cause.** A fill only adds, and the other holders forget deletions after an hour. So a new holder erases such a copy first, even if it cannot be filled. On a disk that saves nothing it then made way for the other peer, which did the same.

**Fix for full peers.** A new holder that is full, or whose syncs fail, keeps a stale copy while all serving holders share another machine. It takes removals, but is not filled, and so never serves that copy.
It makes way for a peer with room. Once it is no longer full, it asks to be admitted anew, and is then treated like the others.

**Fix for the others.** A peer with room still erased such a copy. On real peers, losing the large machine during the fill then lost 35 of 60 images. It now **prunes** the copy in place. It takes all of a serving holder's
entries page by page, and erases those of its own that a page lacks. It spares whatever it has been sent in this admission, since it may have acknowledged that before the other holder has it.
The store can only drop ranges, so the two keys around such an entry are dropped and the rest is stored again in the same step, once for each list however many pages that has.
The copy counts as stale until it serves, so after a crash it is pruned again. The idea is from an earlier attempt, whose code was lost.

**Fix for want of room.** The first pruning waited for room to rewrite a list, and stored its pages until the peer was full. The tester of the pruning, a model, showed on real peers that ranges then stayed on one machine
though the live data fitted: with one long list at 50% of `--max-disk`, and with the default vocabulary at 80 to 87%. A pruning is now abandoned if a list cannot be rewritten, or a page arrives while the store is at 75% of its limit.
The holder asks to be admitted anew, and then erases the copy and is filled, unless it is full. All five of the tester's failing cases then served every range on a second machine.

That rule at first also took a failed write for a want of room. The tester of the last fixes to the peers, a model, made writes fail for 3 s during a pruning, and only 22 to 155 of 200 records outlived the large machine.
Such a pruning now waits. `Pruning.OutlastsAPassingErrorOfTheDisk` failed without that, and `test_disk_error_during_pruning.py` is the tester's script.

**Failed attempts.** At first such a holder did not count as unfit, and kept a peer with room from being filled. The first test shifted the calendar but not the kernel's stamps on datagrams,
so the two peers could not hear each other, and `recover` missed one even on disks with room.
Local tombstones in place of the drop were rejected: one would outrank a later retry of an unfinished write, and spread to the other holders.

**Cost.** A peer at its `--max-disk` no longer makes room by erasing such a copy, so publishes wait until a peer outside the large machine is given room. While fewer than three holders serve, the range lists that disk.
If the range must then be read from its listed disks, removed postings can come back. Neither was measured. No format or protocol changes.

A pruning receives the whole range, as the fill after erasing did, and rewrites each list that has a forgotten entry. That holds the list in memory, and needs room for three times its size. An abandoned pruning costs one more epoch.
It starts over if a million entries are written to the range meanwhile. If the serving holders fall below three and then all restart before it ends, the range is read from its listed disks, this one included.
Forgotten postings can then come back, though no search returns their images. None of this was measured.

**What the pruning left open.** These cases lose something only if the large machine is lost too before the fill ends.

- A crash that tears the log between a drop and the entries that follow it loses those keys from this copy. For a long list a kill is enough, since the log is written out every 256 KiB:
  the tester of the pruning aimed two at that moment, and searches then missed 157 and 137 of 200 images. Closing that needs a log frame that does both, which is a new format.
  `StoreSurplus.APowerCutBeforeTheSyncLosesNothingElse` and `StoreSurplus.AKillBeforeTheSyncLosesNothingElse` are expected to fail.
- If a word has split during the absence, the fill brings its ending, which erases its list, before the ranges of the new words are filled. The same tester found 3 and 18 of 80 images missing from searches,
  though their records were there. The simulator shows the same loss of postings after an absence of under an hour, with no pruning. Holding back the ending does not help, and the repair after `recover` puts the postings back: see below.
  `Handover.TheOnlyCopyOutsideOneMachineKeepsThePostingsOfAWordThatSplitInItsAbsence` is expected to fail.
- A peer that abandons its pruning erases the copy before its fill. The two tests `Pruning.GivesWayToAFill…` require that. A file system that was full for only 3 s was enough in 1 of a tester's 2 runs.
- If no holder serves and none is a listed disk, there is nothing to prune by. The copy is then a leftover as before, and is erased once enough listed disks answer. This comes from reading the code, and has no test.

**Failed attempt for words that split.** A fixer, a model, had the fill of a lone copy leave out final endings for good, which keeps the list longer than any real fix could. The test of this case then passed its check, since it counts stored postings.
But lookups gained next to nothing. In the simulator, on ten seeds, the large machine was lost at two moments, and all 2,000 postings were looked up after a forced recovery, without the repair from records:

| the large machine is lost | found without the change | found with it |
| --- | --- | --- |
| when the returning peer has heard of the split, 1 to 148 ms after its start | 0, though all are stored | the same |
| when its count of postings first changes, 3.1 to 3.5 s after its start | 0 to 1,294 | the same on nine seeds, and 602 instead of 0 on one |

So the erasing is not the main cause. The peer knows of the split seconds before its fill, and from then on lookups ask the new words. No change to the order of the fill can close that gap.
The old list would have to be handed over again after the recovery, and it may hold postings that were removed during the absence. The change was dropped.

The repair after `recover` already writes those postings again from the records, but only once the network can save writes. The tester's script ends with one peer, which cannot.
In three runs of it on real peers, all 80 records were there, and searches with a fifth of the descriptors missed 5, 17 and 22 images, and as many 100 s later. In four more runs, three new peers were started after the `recover`.
Searches missed 0, 3, 12 and 15 images before that, and none within 20 s after it. For over 10 s of that time the health was `healthy` while images were missing. These runs are not among the tests.

**Tests.** `Spread.TheOnlyOldCopyOutsideOneMachineStaysOnAFullPeer`, `Spread.OldCopiesOnFullDisksStayUntilEitherHasRoomAndSpreadNothing` and `test_losing_one_machine_of_three_loses_nothing_after_a_long_absence`.
For the pruning: `Spread.TheOnlyOldCopyOutsideOneMachineStaysDuringItsFill` and `test_losing_one_machine_of_three_loses_nothing_while_old_copies_are_filled`, which both failed without it,
the suites `Pruning` and `StoreSurplus`, and the mutations `lone-stale-copy-erased`, `lone-stale-copy-not-pruned` and `pruning-erases-new-writes`.
That real-peer test blocks the fill's pages, so it shows only that the copy stays. `test_a_pruning_erases_forgotten_postings_and_no_others` shows the erasing, and failed with the pruning left out.
For want of room: `test_old_copies_come_to_serve_without_room_to_rewrite_a_list`, which failed without the fix, and the mutations `pruning-never-abandoned` and `pruning-fills-the-peer`.
