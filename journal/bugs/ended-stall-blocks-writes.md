# Three peers refused writes for half a minute after a stall had ended

**Found by** a tester of [the fix for memory in a stall](stalled-disk-hangs-requests.md), a model. That fix caused it.

**How it showed.** One of three disks stalled for 10 s, while a client published through that peer. Once the disk was back, publishes at all peers stayed `busy` for 24 to 39 s.

**Cause.** The store refuses entries in a stall, and `Replicas::store` took that for a failing disk. Such a peer offers no room and fails its trials for 30 s, and with three peers every write waits for it.

**Fix.** A refusal in a stall marks neither the store as failing nor the holder as unfit. The write is refused as before. Both marks only steer placement, and the peer's silence does that while the stall lasts.

**Cost.** None known. No format or protocol changes.

**Test.** `test_three_peers_take_writes_soon_after_a_stall_that_refused_some` failed 3 of 3 runs without the fix, at 28 to 40 s, and passed 7 of 7 with it.
