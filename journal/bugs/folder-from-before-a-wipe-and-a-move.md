# A folder from before both a wipe and a move could not vote

**Found by** reading, while fixing [swapped addresses](swapped-addresses-and-one-old-disk-lose-data.md), which caused it. A peer is wiped, later moves to another address, and is then put back on a copy from before the wipe.
It has a former id at an address that this id never had, so it answered for no seat, and a small network that needed every vote stayed `busy`.

**Fix.** A folder also counts as new again when it learns that it has lost its last seat, and another id is a member at its present address. Peers that have only swapped addresses keep their own seats, so the rule leaves them alone.

The second tester of the operator's tools, a model, suspected a like case, which was real: an emptied peer that was first started on a wrong port could never take over its seat. A folder that has never had a seat now stays new when it moves.

**What remains.** A folder that was off until it had lost all its seats, and returns at another member's address, counts as that member's empty disk. So does a new folder.

**Cost.** More folders count as new, and so may stand in for a member: see what remains. The note that says so existed already. No cost in speed is known.

**Tests.** `ReusedAddress.AFolderFromBeforeAWipeAndAMove…` and `ReusedAddress.AnEmptiedFolderThatWasFirstStartedElsewhere…`.
I saw both fail on the code before the fix.
