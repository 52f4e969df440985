# A peer whose disk was full to the last byte kept its vote

**Found by** the tester of upkeep, a model. Other files filled one of five peers' disks. The network moved its ranges away and worked. After a clean restart of all, every request was `busy`.

**Cause.** A vote is given only once it is synced. But the peer still answered heartbeats and surveys, so it kept its seats, and a restart of five needs all five votes.

**Fix.** A peer that is full or failing saves a note every 3 s. While that fails it offers no vote, and its replies to surveys say for how long. It then loses its seats after 5 s,
and proposes that itself. It counts as missing and not as having left, so [three that remain](two-old-disks-fork-the-network.md) decide only together.

**Later.** Among five peers or fewer that [caused a new stop](unseated-full-peer-and-two-crashes.md). There it now keeps its seat, and its unsaved vote counts in a restart of all.

**Cost.** One small sync every 3 s at a full peer, and a new field in `SurveyReply`.

**Tests.** `Voters.APeerThatCannotSyncHoldsUpNoRestartOfAll`, which failed without the fix, and `test_a_clean_restart_works_beside_a_disk_without_a_free_byte`.
