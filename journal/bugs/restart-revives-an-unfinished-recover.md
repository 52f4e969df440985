# A restart revived the invitation of an unfinished `recover`

**Found by** a tester of the fixes, a model. Of seven peers four went down. One survivor ran `recover`, and was cut off after it had invited the other two. Later all others were started afresh, and acknowledged writes.
When the first returned 5 s after those, the two deserted to it. In 5 of 7 runs acknowledged images were missing and removed ones were back. Returning 40 s later did no harm.

**Cause.** A peer worked under the old root while it held an invitation, and a timer was to end the invitation soon enough. [Two](unfinished-recover-splits-network.md) [fixes](survivor-away-for-the-invitation.md) had only moved that window.

**Fix.** One invariant: *from accepting an invitation until taking its root or dropping it, a peer neither votes nor takes part in a write.* To the old root it has crashed, so leaving later takes nothing away.
Dropping is written before any later vote or write. When to drop is now only a matter of availability: after 20 s, or 5 s after a start, once a quorum of one of its ranges answers.

So that a recovery holds peers up only for a round trip, the invitation has moved from before the surveys to after them, and only a recovery that draws a root sends one.
A last round of calls waits until each survivor has the root on disk. Roots now rise from one recovery to the next, so a late invitation to a lower one is ignored.

| interruption | state | outcome |
| --- | --- | --- |
| The inviter is cut off or restarts before it invites. | nobody is invited | Nothing has changed, and the command fails. |
| The same, before all have replied | some are invited, and nobody has the root | Likewise. A second recovery draws a higher root. |
| The same, once it has taken the root | all are invited | They follow when it returns. If the missing peers return first, they drop the invitation, and the inviter is turned away. |
| An invitee loses power before its sync. | it has not replied | It is invited again if it returns within 15 s. Otherwise the command fails. |
| An invitee restarts after its reply. | it is invited | It follows when it meets the root, and is [invited again](restarted-survivor-drops-a-live-invitation.md) if that takes long. After 15 s without it the command fails as unfinished. |
| The invitee is a witness or a spare. | it is invited | A witness is no exception. A peer without a range drops the invitation once the wait is over. |
| An old disk or a backup has an invitation. | it is invited again | It drops it 5 s after its start. If it meets the root first, it follows, as one old disk. |

**Rejected.**

- Ending an invitation at the first datagram from a peer that was not invited. One that came up just too late for the muster would then split a recovery that nothing had interrupted.
- Ending it at the first vote or write. A witness does neither when a partition heals, and ranges that still work would end it at once.
- Ignoring uninvited peers meanwhile. A second recovery at one of those would not see the invited disks.
- Ending it with the next mark. A partition that heals adds none.

**A failed attempt.** The wait after a start was 20 s at first. The others then seated such a peer as a holder, and writes to that range waited for all of it.

**What remains.** If the inviter and the missing peers return at the same moment, some invitees may follow and others not. Both sides can then be stuck until another `recover`, though no disk has lost anything.
A recovery of under half of the ring draws no root. If it is cut off just as it rebuilds, the command fails, and its ranges still take effect when that peer returns.
Writes that the returned peers have acknowledged there are then lost. `Invitations.WouldKeepASmallRecovery…` is the expected failure. [Merging the copies](small-recover-overrules-live-holders.md) was tried, and undone.

**A failed attempt at that: a fence.** Before a small recovery rebuilt anything, it gossiped a route 999 epochs ahead for each stuck range, waited 5 s, and called the survivors again.
A restarted member that knew such a route never voted in its old epoch. We tried it in the simulator, on 60 peers with 4 seeds for each row. Nine ranges were stuck.

| the missing peers | the recovering peer | as it is | with the fence |
| --- | --- | --- | --- |
| crashed, and return | is cut off as it rebuilds, and returns later | a write is lost | the write is refused |
| crashed, and return | is cut off just after the command has succeeded, and returns later | a write is lost | the write is refused |
| were behind a partition, which heals | is cut off as it rebuilds, and returns later | a write is lost | a write is lost |
| crashed, and return | is cut off, and never returns | the range works | if cut off just after the fence, the range takes no write and answers no read for the two minutes watched |

So it mends only half, and a command that says "nothing was rebuilt" could stop ranges whose peers are all back. It was not kept. Peers that never stopped hold leases and a quorum, and ask nobody before they acknowledge.
The second row shows that the loss does not depend on the command's failing. It is that of any small recovery whose missing peers work on before they hear of it.

Two other rules were dropped on paper. If the recovering peer took its epochs back on failure, a survivor might already have them, and a restart within the 15 s would skip that step.
If a working range refused a rebuilt epoch, the writes acknowledged under that epoch would be lost instead. A real fix must merge the two copies, or give each range a lineage of its own.

**Cost.** A recovery that rebuilds anything calls every survivor two more times. One that fails while inviting stops the survivors' writes for 20 s, also in ranges that worked. A start with an invitation adds 5 s, and
meanwhile a range that seats the peer takes no writes. Each write and vote checks one field. Where some of an invitee's ranges work, it no longer waits for an inviter that fails just as it takes the root and stays away for 20 s.
That peer's disk is then shut out. No format changes. A new folder no longer copies invitations.

**Tests.** `tests/dht/replication/invitation_test.cpp` has the table's rows. `ForcedRecovery.ThatWasCutOff…` now cut just as the root is taken, since their former moment lies before the invitation, and
`…OnceTheMissingPeersHaveTurnedUp` heals straight after the first writes, where it waited 40 s. The tester's `test_a_restart_does_not_revive_an_unfinished_recover` no longer reaches an invitation, so
`test_a_restart_does_not_revive_an_invitation` was added. With the rule taken out I saw that miss 24 of 70 images, in one run. I saw simulator tests fail with each of the five mutations
`invit…` of `tests/mutations/lineage.toml`. The new tests were not run on the former code, whose steps differ. The rule only withholds votes, and was not put into a Promela model.

**Outcome.** Overruled copies are now [handed in](../hand-ins.md): their records are merged, and the rest is recomputed. `LateRecovery.*` replaces the expected failure, with the same faults on whole peers.
