# One damaged byte made an emptied folder look established

**Found by** a campaign of simulator seeds: plain seed 508464 at 733fc8e. 5656d2d caused it.

**How it showed.** One of three voters came back on an empty disk, all lost power, and a byte of its new log was damaged. No range ever decided again, although all three ran.

**Cause.** Only a new folder answers for the member that had its address. Being new was a note of its own, whose absence meant established, as for folders of 9d7d5af.
The damage took that note and left the id. So the peer no longer answered for its seat, and after a restart of all, three voters decide only together.

**Fix.** The address at which a folder is new now follows the id in the note `peer-id`. Damage takes both or neither, and a folder that has lost both is new again.

**A wrong guess** was that the emptied peer had no lineage. A log of the statements showed that it had taken the right one.

**Rejected, by reasoning.** Counting a damaged folder with no seats as new. It would miss one that already stands in for a member.

**Cost.** No speed. The note `peer-id` is longer while a folder is new, and `new-at`, which no release wrote, is no longer read. Folders of 9d7d5af have the id alone, and stay established.

**Tests.** `Network.AnEmptiedFolderAnswersForItsSeatWhicheverOfItsFirstBytesIsDamaged` failed without the fix, at the two offsets that lay in the old note. The seed passes.

**Wide seed 520844** at 8d523e8 was the same bug, among four voters. The emptied peer had already taken its seats as a stand-in when damage took `new-at`, as a list of its notes showed.
The other three answered every survey, but after a restart of all they were no quorum. On that commit the seed passes with only this fix added, and also if only the lost note is put back. Later commits draw other faults for it.
