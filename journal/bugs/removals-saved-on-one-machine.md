# Removals and edits were acknowledged on one machine of three

**Found by** reading [the fix that let removals pass](two-full-newcomers-stop-all-writes.md) while all machines but one are full. It made an exception to the rule that
no write is saved on one machine of three.

**Cause.** A peer became a holder only if it had room for the whole range, so such a range had no holder elsewhere to sync a removal.

**Fix.** The exception is gone. A range that has looked in vain for about 6 s takes a holder on another machine whatever its room. That holder stays in the filling role for as long as the
range does not fit, and syncs every new write as any filling holder does. A full store takes removals and small edits.

- It does not resign when its store refuses the fill, unless its disk cannot sync at all. It is replaced once a peer with room turns up.
- The first holder counts publishes against its room, so that refused ones do not pile up at the others.
- A store that refused a write for want of room is offered ranges again as soon as it has room. Before, it waited 30 s as a faulty one does. The first version lacked this, and
  the existing test caught it: publishes stayed `busy` after room had been made.
- Neither a leaver nor the comparison of copies waits for it. At first both did, and a tester of the fixes, a model, found that no peer of the large machine could leave
  (`Spread.APeerLeavesThoughTheSecondMachineCannotFinishItsCopy`).

**Rejected.** Refusing edits and letting only removals pass on one machine. A removal is a write too, and `recover` could bring the image back from a former holder's disk.

**What remains.** The images of such a range are still whole on one machine only, and the health says so. If no other machine can sync even a removal, removals are `busy`.

**Cost.** The small peer fills up to the mark at which it takes no more publishes, and keeps the tombstones of images that it never had for an hour. Such a range neither splits nor moves.

**Tests.** `Spread.NoWriteIsSavedOnOneMachineOfThreeAndTheCountSaysSo`, `Spread.DeletionsReachASecondMachineWhicheverFullOneIsLeft` and `tests/system/test_full_disks.py`.
The first now starts with 200 entries instead of 20, since an empty range does get its whole copy on a full peer.
I saw the two C++ tests fail on the code before the fix.
