# A member that a restore had missed undid it (fixed for one member, open for several)

**Found by** reading, while fixing [the return of a later peer](restore-then-later-peer-returns.md). All folders but one are put back. The one starts along with the others, or was never stopped.
They take its longer lineage, its epochs and its data, and the mistake that the restore was to undo is back.

**A wrong argument.** We first wrote that to each restored peer this looks exactly like its own return on an old disk. That is true of each peer alone, but not of the network. Only two voters of
a range may be on old disks, so in a real return most of them have the longer lineage.

**Fix.** A longer lineage is taken only once it is *upheld*: some peer has had a lease under it, or three voters of the range of key 0 have answered each other under it (two, of three or four voters).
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

**No fix is possible for the rest.** If two of four members are missed, the disks are exactly those of a power cut after which two peers return on old disks. That must end with the newer data, and
so the restore is undone. The same holds for three of five. Among more peers the rule also lets three missed voters of key 0 win, where four would be the bound. That leaves room for a voter
that was merely off during the last restart of all. Only a step that tells the peers of the restore could do better.

**Cost.** Three old disks of four used to heal by themselves after a power cut. That is beyond the limit, and now waits for the operator. A peer that was off during a restart of all follows up to a second later.
`LineageStatement` has a new field.

**Tests.** `Peers/PartialRestore.*`, `Lineages.DisksFromBeforeTheLastRestartOfAllComeThroughAnother`, `Lineages.AnEmptyFolderDoesNotFollowAPeerThatIsTurnedAway`, and on real peers
`test_a_restore_is_not_undone_by_members_that_it_missed`, whose case of two is expected to fail.
I saw all seven cases of the first, and the third, fail on the code before the fix. The second guards what must go on working.
