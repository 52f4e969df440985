# A peer that joined after the backup undid what the restored network had acknowledged

**Found by** the tester of the operator's tools, a model. Removed images came back, and new ones were lost, while all said `healthy`.

**Cause.** The restored network counts its epochs again from the backup's, so the later folder has higher ones, from a past that was given up.

**First plan, dropped.** A restore cannot be told from a restart, so the operator would give every restored peer a new id. Whoever forgot that step would
still have lost data in silence.

**Fix.** It need not be told from one. A backup stops all peers, and so does a restore, so both pasts begin with a restart of all. Every such restart now adds a
random mark to the [lineage](foreign-folder-wipes-network.md), and the two pasts differ in it. All peers must agree on the mark, so it rides on a decision that
is made anyway: the next epoch of the range of key 0, whenever restarted voters decide it. The voting itself is unchanged.

Two more rules close the time before that decision:

- No write is acknowledged until the lineage is confirmed. Otherwise other ranges of a large network could take writes while the restored peers still had
  the backup's lineage, which the latecomer's continues.
- A longer lineage is taken only from a peer that is known, or [confirmed and called](latecomer-at-dead-peers-address-spoils-restore.md). So a latecomer may start first, or never stop.

**Not covered.** A member that is left on its newer folder has [its own file](missed-member-undoes-a-restore.md). Not covered are a backup that was taken without
stopping all peers, and a past that was given up on a version without lineages.

**Cost.** After a restart of all, writes wait for the range of key 0, even if their own ranges are ready. If that range stays stuck, so do all writes, until `recover`.

**Tests.** `Latecomers/Restore.*` and `Lineages.NothingIsAcknowledged…`.
I saw that fail with the fix taken out.
