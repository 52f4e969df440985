# A disk that was full for 20 s let two crashes of five stop the network

**Found by** the tester of the fixes to leases, a model. The fix of [a full disk that kept its vote](full-disk-keeps-its-vote.md) caused it.

**How it showed.** Another file fills the disk of one of five peers. 20 s later two others crash, and then the disk has room again. Three sound peers ran, and stayed `busy`
until a crashed one returned or an operator ran `recover`. Build 9d7d5af served again once there was room. Nothing was lost.

**Cause.** A voter that could not sync was dismissed after 5 s, even if nobody could take its seat, because a restart of all would have waited for its vote. Two of four voters are no majority, so no epoch could give the seat back.

**Fix.** It keeps its seat unless five voters would remain, and a restart of all no longer needs its disk. A voter whose sync fails says so, and that vote counts if *every* voter has voted and three have saved their votes.
Such a quorum misses nothing that was saved before. Afterwards two of the three may return on old disks and the unsaved vote may be gone, but one voter remembers, and every quorum of restarted voters includes it.
Among seven voters, where six make such a quorum, four must have saved. As in [the quorum with one restarted voter](second-of-four-stops.md), only runs count that began before the phase.

**Rejected.** Room that is set aside for votes. A file that is deleted when the disk fills gives its room to the runaway writer, and writing in place needs a second kind of log.
Neither helps a disk that fails with errors.

**Cost.** `Vote` has a new field. A peer that keeps such a seat surveys its ranges every few seconds, in search of a successor.

**Tests.** The model `voting`, with one failing disk of four and with three of three. It breaks without any one of the rules. `Quorum.HasUnsavedVotesOnlyIfAllVoteAndThreeSave`, `Voters.APeerThatCouldNotSyncMakesUpTheMajorityOnceItCan` and
`test_service_returns_after_two_crashes_once_a_full_disk_has_room_again`. `Voters.APeerThatCannotSyncHoldsUpNoRestartOfAll` used to require that the seat is lost among four and five peers. It now requires that it is kept there, and is otherwise unchanged.
I saw `APeerThatCouldNotSyncMakesUp…` fail on the code before the fix.
