# `recover` at a peer that had joined late could not read older disks

**Found by** a tester of the fixes, a model. After a power cut, one or two peers came back from snapshots, and the only other survivor had joined after those were taken.
`recover` at an old disk named that peer. There it failed again and again, and advised stopping the old peers, which gave up what only they held.

**Cause.** [A muster upholds the lineage](recover-skips-survivors-on-another-mark.md) so that older disks follow it. But a peer follows an unconfirmed lineage only from a peer that it works with,
since a stranger may be one that a restore has missed. The old disks had never heard of this one.

**Fix.** A statement says how long ago its sender answered a muster with that lineage. If that lies within the hearer's run, it follows a stranger as it would a member of its ranges.
The lineage must still continue its own, so a restored network that has decided its mark is untouched.

**Rejected.** Following any stranger whose lineage is upheld. Three peers that joined after a backup, and that nobody emptied, could then undo a restore with no operator.

**Cost.** `recover` at a latecomer that a restore has missed now undoes the restore at the peers that still wait, as it already did at any other missed member. `LineageStatement` has a new field.
Nothing on the path of a search or write changes.

**Tests.** `OldDisks/LatecomerAhead.*`, and on real peers the tester's `test_the_advice_of_recover_keeps_what_running_disks_hold`. I saw both fail without the fix. The mutation is `chosen-stranger-is-not-followed`.
`Restore.ARecoveryAtALatecomerNames…` required the refusal in the very state of this bug, since a restore that has missed a latecomer looks the same. Its restored peers now start just after the muster, and it asserts the same.
