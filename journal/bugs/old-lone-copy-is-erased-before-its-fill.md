# The only copy outside one machine is erased before its fill, if it is over an hour old (fixed for full peers, open otherwise)

**Found by** a fixer, a model, in the simulator, while it fixed [a wider bug](returning-holders-erase-the-only-copies-elsewhere.md). The tester of the core's fixes, a model, then showed it on real peers.

**How it showed.** Four peers shared a machine, and two had one each. Those two came back on full disks with their calendar two hours on. They erased their copies, and losing the large machine
then lost 32 to 34 of 60 images.

**Cause.** A fill only adds, and the other holders forget deletions after an hour. So a new holder erases such a copy first, even if it cannot be filled. On a disk that saves nothing it then made way for the other peer, which did the same.

**Fix.** A new holder that is full, or whose syncs fail, keeps a stale copy while all serving holders share another machine. It takes removals, but is not filled, and so never serves that copy.
It makes way for a peer with room. Once it has room itself, it asks to be admitted anew, and erases the copy then. Erasing within the same admission could lose a write that it has acknowledged.

**Failed attempts.** At first such a holder did not count as unfit, and kept a peer with room from being filled. The first test shifted the calendar but not the kernel's stamps on datagrams,
so the two peers could not hear each other, and `recover` missed one even on disks with room.

**Cost.** A peer at its `--max-disk` no longer makes room by erasing such a copy, so publishes wait until a peer outside the large machine is given room. While fewer than three holders serve, the range lists that disk.
If the range must then be read from its listed disks, removed postings can come back. Neither was measured. No format or protocol changes.

**Still open.** A peer that has any room erases its stale copy before the fill. If no other peer outside the large machine has one, losing that machine before the fill ends loses images.
The health is not `healthy` meanwhile. A fix needs a fill that also deletes what its source lacks.

**Tests.** `Spread.TheOnlyOldCopyOutsideOneMachineStaysOnAFullPeer`, `Spread.OldCopiesOnFullDisksStayUntilEitherHasRoomAndSpreadNothing` and `test_losing_one_machine_of_three_loses_nothing_after_a_long_absence`.
`Spread.TheOnlyOldCopyOutsideOneMachineStaysDuringItsFill` is expected to fail.
