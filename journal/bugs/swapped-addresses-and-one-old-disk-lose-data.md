# After a power cut, swapped addresses and one old disk erased three sound copies

**Found by** the tester of upkeep, a model. A third of the acknowledged images were gone, with all twelve peers up and `healthy`.

**Cause.** Any peer at a member's address was taken for that member on a wiped disk. So two peers that had never held the range made up a quorum, and two of the "three disks" from which it
was rebuilt. The real holders came later, and deleted their copies.

**Fix.** Only a new folder stands in for a member: one that is still at the address of its first start, and has not spent 10 minutes in a working network in an earlier run. Each peer says in its
replies which it is. A folder from before this change counts as established.

**A regression on the way.** A peer that was wiped, and later put back on a copy from before the wipe, has its former id, and could no longer answer for its own seat. A small network that needed
every vote then stayed stuck, which one of 210 new simulator seeds showed. A folder now counts as new again once it learns that another id has its seat at its own address. A copy that is also from before
a move needed [one more rule](folder-from-before-a-wipe-and-a-move.md).

**Rejected.**

- Putting a hash of the first address into the peer's id, which needs no new field. Addresses that flip between two orders would bring a peer back to its first one.
- Standing in only during a folder's first run. A wiped peer of a small network that restarts once more would strand the network.

**Not covered.** A folder that really is new, at the address of a member that is merely late, counts as that member's empty disk. It is one of the two bad disks that a range allows.

**Cost.** One more note and one more field, and 8 more bytes for each peer in the directory.

**Test.** `Crashes.PeersThatHaveSwappedAddressesAreNoWipedDisksOfEachOther`, and the mutation `established-peers-stand-in`.
I saw that fail with the fix taken out.
