# `recover` threw away the disk of a holder that had come back

**Found by** the tester of replication, a model. 30 to 38 of 300 acknowledged images were lost, though a running peer had them.

**Cause.** The witnesses had dismissed the silent holders, who were then only in the range's `history`. `recover` asked the members alone, and replaced that history.

**Fix.** `recover` now begins with a muster of every peer in the directory and in its own configurations. Each that is a member or is listed goes into the new history as a
set of its own, so the fillers must read it. The holders are chosen from different machines. A range now counts as having its data only if a serving holder answers, and no longer
if one is merely named.

**Cost.** One call to every peer, and a second to those that answered, 512 at a time.

**Test.** `ForcedRecovery.ReadsTheDiskOfAHolderThatWasDismissedAndHasComeBack`.
I saw that fail with the fix taken out.
I saw it fail when a recovery reads only the disks of members.
