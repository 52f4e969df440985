# An expelled member came back by its old invite, through a sponsor that had slept

**Found by** the tester of the members, a model. The joiner's request was waiting when the sponsor woke.

**Cause.** Only the sponsor ended an invite whose user was expelled, and it signed before it had heard of the order. Only it counted the uses too, so an old disk gave them back.

**Fix.** A sponsor compares orders with other holders before it signs. That did not help one that was cut off together with another holder. So from level 2 on, the DHT keeps each use, and an expulsion marks its member's before it is acknowledged.
The sponsor reads them with a confirmed read. If either step fails, it admits only the first user of an invite, so a last survivor can still find company.

| option | verdict |
| --- | --- |
| the order ends the invite, and lists the cards that it keeps | It holds in every partition. But each expulsion would shut out those of that invite who have been off for 30 days, or have a card and have yet to start |
| the sponsor takes a census | Every join would call every holder, and any stuck range would stop all joins |
| entries in one range | Chosen. Each has one writer and only rises, so they need no guard |

**Cost.** A comparison, a read and a write for each joiner. An expulsion asks for the roll once more, and is `busy` until its marks are saved.

**What is left,** by reading. `--now` cannot wait for the mark, so a sponsor that is cut off together with the invite's range admits the expelled. A sponsor on a disk from before an invite's first use admits one joiner while that range is silent.
Both follow from letting a network without a quorum expel and invite. Uses from level 1 are saved at the invite's next use.

**Tests.** `ASponsorThatMissedAnExpulsionDoesNotAdmitByThatInviteAgain`, `AnExpulsionEndsAnInviteAtASponsorThatIsCutOffWithAnotherHolder` and `Tickets.StayUsedUpAtASponsorOnAnOldDisk`.

**Expected to fail.** `Orders.AnExpulsionAtOnceEndsAnInviteAtASponsorThatIsCutOffWithMostHolders` and `Tickets.StayUsedUpAtASponsorOnAnOldDiskThatIsCutOff` have since shown both cases that are left.
