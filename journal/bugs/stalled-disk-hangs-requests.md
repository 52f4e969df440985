# A peer whose disk stalled left its clients hanging

**Found by** the tester who checked a record of requests against the promises, a model.

**How it showed.** One peer's file system was frozen for 30 s. From 5 s after the next write, a search there with `deadline_ms=1000` got no answer until the thaw.

**Cause.** A peer with a hung disk must fall silent, so that it is replaced. It did so by making its one thread wait for the disk, and that thread also serves HTTP.

**Fix.** The thread gives a helper half a second to catch up. If that fails the disk has stalled, and until it catches up the runtime drops
the peer's datagrams, both ways. To the protocol that is a partition, which it already survives, and requests get `busy` at their deadline.
Mapping a file with changes still waiting is bounded in the same way. The helper is a thread of its own, since the usual ones may all be in
slow syncs, which are no stall. The warning is logged only afterwards, since the log may be on that disk.

**A first fix that was too weak.** Dropping every datagram made searches at that peer `busy`, against A14, as a model found in a review. The transport now drops them instead of the runtime,
and lets the peer's own reads and their answers pass. It handles no request and sends no heartbeat, so the others still suspend it, and drop it after about 20 s.

**What remains.** The thread still waits to read a page that is not cached, or to write to standard error, on a disk that hangs.

**Cost.** One more indirect call for each datagram. In the tester's case the slowest answer now takes 1.1 s.

**Tests.** `FrozenDisk.HasStalledInTheEndAndLeavesThePeersThreadRunning` and `HasStalledAsSoonAsMegabytesAreWaiting` replace two that
asserted that the thread waits, and both failed with the old waiting put back. `test_searches_at_a_peer_with_a_stalled_disk_stay_complete` failed with the first fix.

One of the old two, `TakesOnlySoMuchMemory`, showed that nothing is added to 4 MiB of waiting changes. Three tests show that now: the disk has stalled by the append that passes that size,
`StalledDisk.HandlesNoRequest` from then on, and the peer's own clients add under 4 MiB in 20 s of large publishes.
With the transport's two checks taken out, all cases of `StalledDisk` failed but the one in which a search must pass.

**A bug of the first fix.** The third failed with 64 MiB: the silent peer still took itself for a first holder, and stored its own clients' writes in memory. The store now takes no entries in a stall, and the test measures 1.3 MiB.
That refusal [at first counted as a failing disk](ended-stall-blocks-writes.md).
A first form of the test passed, since its images had too many descriptors and were all refused. It now requires `busy`.
