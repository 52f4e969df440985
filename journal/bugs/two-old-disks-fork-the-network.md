# Two old disks in a network of four decided an epoch a second time

**Found by** the tester that checked its record of requests, a model. Of four peers, `d` was off until the ranges had shrunk to three voters. `c` went off,
`d` returned, and `a` and `b` admitted it. Later `a` and `b` came back on backups, and `c` taught them its old epoch. The three decided it anew,
so acknowledged publishes were lost and removals undone, while the health was `healthy`.

**Cause.** Two of three voters could decide an epoch, and all three could decide it after a restart. Those quorums may share only two voters, so they
outlive one old disk. That is the limit for a network of three, but this one had four.

**Fix.** A range that is left with three voters because others fell silent is marked `unanimous`, and its next epoch takes all three votes. One of them
is then always remembered. Leases still take two. The mark goes with the fourth voter. A network that was founded with three, or that
shrank to three by `leave`, has none.

**Rejected.**

- Needing all three votes once one has restarted changes nothing, since all three did vote the second time.
- Keeping four seats until a peer has left is safe. But three survivors of four could then never restart, not even one at a time.
- Asking `d` during the recovery fails if `a` and `b` admitted some other peer.

**Cost.** If `a` and `b` may decide with anyone but `c`, then `a`, `b` and `c` cannot safely restart, so one of the two had to go. After a second death, a network that
went from four to three now needs a peer at the dead one's address or `recover`, which finds both remaining disks. So that a short partition beside
a death does not come to that, a range goes down to three voters after 45 s of silence, and no longer after 20 s. A restart within those 45 s waits for the silent peer.
`Config` has a new field, which is false in stored data.

**One old disk was enough in a larger network.** A peer that was wiped has caught up once it knows its present ranges, but it has forgotten for good the
ranges that it left. So with `c` away since the network had three peers, `b` wiped long ago and `a` on a backup, the three decided their old epoch again. This was
shown in simulation, among 40 peers, once `b` had been off long enough to lose its seats. Now a restarted member whose routes show a later epoch asks that epoch's holders first, and its reply to a survey does not count meanwhile. If none of them
answers within 3 s it goes on, since a route can outlive its epoch, as when a client runs through a restore. So this rule needs one present holder to be in reach.

**No fix is possible** for a peer that last ran while the network really had three. If the other two admit a fourth without it and then both come back
on old disks, the three are in just the state that a power cut leaves. Only forbidding the repair of a network of three would prevent it.

**Tests.** `Voters.TwoOldDisksOfFourAndAPeerThatWasOffDecideNoEpochAgain`, `Voters.AnOldDiskAndAPeerThatWasWipedLongAgoDecideNoEpochAgain`, `Quorum.OfThreeThatAreLeftAfterASilenceIsAllOfThem`, and the model
`voting -DUNANIMOUS=1 -DFORGETFUL=2`, which breaks without the rule. The tester's script required the writes without `c` to succeed. It now checks only those that
are acknowledged, keeps `d` off for 60 s so that three voters are left, and requires service once all four are back.
The three tests failed without their rules.
