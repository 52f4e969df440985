# A member that a restore had missed undid it

**Found by** reading, while fixing [the return of a later peer](restore-then-later-peer-returns.md). All folders but one are put back. The one starts along with the others, or was never stopped.
They take its longer lineage, its epochs and its data, and the mistake that the restore was to undo is back.

**A wrong argument.** We first wrote that to each restored peer this looks exactly like its own return on an old disk. That is true of each peer alone, but not of the network. Only two voters of
a range may be on old disks, so in a real return most of them have the longer lineage.

**Fix.** A longer lineage is taken only once it is *upheld*: some peer has had a lease under it, or three voters of the range of key 0 have answered each other under it (two of three or four voters, and one if they are `unanimous`).
Until then both sides keep their data and exchange nothing, and the restored peers say why. With seven peers or more they go on without the missed one, which is then turned away. A smaller network needs every vote, and waits.

- The evidence must be newer than the follower's own start. A peer that was never stopped is confirmed and may still hold a lease when a quick restore ends, so neither of those would do.
- It comes from the newer side. Counting the peers that are behind fails, since an operator may start the restored ones minutes apart, and the first would follow.
- A follower passes the evidence on, or a new mark would spread through a large network only as fast as leases return.
- A voter that has accepted the mark follows without evidence, since its proposer may be the only one that learnt the decision before a power cut.

The same rule keeps an empty folder from following a peer that the network has turned away, if the invite names that peer and it has been through a restart of all.

**Two stops that the first version caused.**

- Two of four peers that came back on old or empty disks were turned away in half of the runs, found by a tester of the fixes, a model. The other two had no lease, and surveyed only some of
  their stalled ranges. They now always include that of key 0. Test: `Lineages.TwoOfFourReturnOnOldOrEmptyDisksWhileTheOthersRun`.
- In seed 410020 a wiped peer alone learnt a mark. The others had accepted it, but shared no range with that new id. Such a voter now takes the mark from anybody. Test: `Lineages.AMarkThatOnlyAWipedPeerLearnt…`.

**A higher bound was tried, and undone.** Three missed peers outvote any number of restored ones, and so does one missed member with two latecomers. So we asked for four of six or seven voters.
But three are just what is left when `recover` is needed, and it then [left out the survivors on the other mark](recover-skips-survivors-on-another-mark.md). That loss needed no mistake by the operator.
Two old disks, beside a voter that had missed the restart before, also needed all seven peers after a power cut. The new rules of `recover` would end the first harm, but not the second.

**No fix is possible below these bounds,** which the [guarantees](../../docs/guarantees.md#what-stops-the-service) force. Each row's missed peers, with the first restored voters to start, have exactly the disks and runs of a fault that must end with the newer data. Nobody can know
whether the other peers will start on old disks, so those voters must follow. The range then works, and to it each later one is a peer that was off.

| voters of key 0 | peers on newer folders that must win | the fault that looks the same |
| --- | --- | --- |
| 3 that are `unanimous` | 1 | a power cut and two old disks |
| 3 | 2 | a power cut and one old disk |
| 4 | 2 | a power cut and two old disks |
| 5 | 3 | the same |
| 6 | 4, or 3 that never stopped | the same, or three crashes after which one peer returns on an old disk |
| 7 | 4 | a power cut, two old disks and one peer that stays off |

The voters are those of the *newer* past. The manual once went by the size of the restored network, and promised that one missed peer is always turned away. A tester of the fixes, a model,
showed the first row on a network of four that had lost a peer since the backup. The manual now has that case.

Above seven peers the argument rests on each range's having to work by itself. A count of the whole network before the first peer follows could do better there, at the price of that promise, and was not tried.
Otherwise only a step that tells the peers of the restore would help.

**Cost.** Three old disks of four used to heal by themselves after a power cut. That is beyond the limit, and now waits for the operator.
A peer that was off during a restart of all follows up to a second later. `LineageStatement` has a new field.

**Tests.** `Peers/PartialRestore.*`, `Lineages.DisksFromBeforeTheLastRestartOfAllComeThroughAnother`, `Lineages.AnEmptyFolderDoesNotFollowAPeerThatIsTurnedAway`, and on real peers
`test_a_restore_is_not_undone_by_members_that_it_missed`, whose case of two is expected to fail. So is the death in `test_one_missed_member_does_not_undo_a_restore`.
I saw all seven cases of the first, and the third, fail on the code before the fix. The second guards what must go on working.
The five cases of three missed peers, and both of `Latecomers/RestoreBesideLatecomers.*`, are expected failures, and passed with the bound of four. `Lineages.TwoOldDisksOfSeven…` and `.ThreeOfSixThatKeptRunning…` guard the table's last two rows.

**Outcome.** [`mosaic restore`](../online-backups.md) merges into the running network, so nobody puts folders back and no peer can be missed. The bounds above still hold for those who do, and the simulated cases now
require the newer folders to win. The two on real peers became `test_a_restore_undoes_a_mistake_and_no_later_write`, which has the same old folders and also requires later publishes to stand.
