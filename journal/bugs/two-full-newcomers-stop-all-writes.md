# Two small peers that joined a one-machine network stopped its removals

**Found by** a tester of the fixes, a model. Two volunteers with room for only a few ranges joined four peers on one server. All publishes and 18 of 20 removals were then `busy`.

**Cause.** The [rule that no write is saved on one machine of three](K4-all-copies-on-one-machine.md) covered removals too, which are how one makes room.

**First fix, [since replaced](removals-saved-on-one-machine.md).** Once a first holder has for 6 s been turned down by another machine for want of room, its ranges on one machine take the writes that a full store would take.
Such a range has no copy elsewhere from which a removed image could come back.

**Not changed.** Publishes stay `busy`, since they would be lost with one machine of three. The health says so.

**Cost.** The store tells a removal by its size, so an edit of a listing's texts may also be saved on one machine in that state.

**Tests.** `Spread.NoWriteIsSavedOnOneMachineOfThreeAndTheCountSaysSo`, whose deletions failed without the fix, and `tests/system/test_full_disks.py`.
