# A former member, an emptied member or a running client let a latecomer undo a restore

**Found by** the second tester of the operator's tools, a model, in three ways. Each restore followed the manual, and lost images of the backup while all said `healthy`.

1. A peer had left before the backup and rejoined after it. Notes of former ranges still named it, so the restored peers took it for a known peer and followed it.
2. A member was emptied, and its invite named a latecomer. It took that one's past. The restored peers then lacked its vote for good, or followed it.
3. A client kept running, and confirmed the lineage of a restarted latecomer at a dead peer's address.

**Cause.** One peer's word was enough, and both "known" and "confirmed" could be arbitrarily old.

**Fix.** All three now need a lineage that has been [upheld](missed-member-undoes-a-restore.md) since the follower started, and empty folders need that too. An unconfirmed peer is believed only if it is
in a range with the follower. A peer that calls one with a later past, and does not follow it, now says so.

**What remains.** Three latecomers or more that vote for key 0 uphold their own past. An emptied member that calls them follows them, and a small restored network then waits, naming it.
If they were never stopped and have a majority somewhere, they are a live network, and restored peers that call one of them follow it.

**Cost.** That of [upholding](missed-member-undoes-a-restore.md).

**Tests.** `Latecomers/RestoreBesideLatecomers.*` has three latecomers, and is expected to fail. On real peers, `test_a_peer_that_rejoined_after_the_backup_does_not_spoil_a_restore`, `test_an_emptied_member_does_not_spoil_a_restore` and `test_a_running_client_does_not_let_a_latecomer_spoil_a_restore`.
They are the tester's, who saw each fail.

**Outcome.** What remained needs a rollback, which [`mosaic restore`](../online-backups.md) has replaced. `RestoreBesideLatecomers` now requires the later past to win.
