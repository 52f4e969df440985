# A peer that saved its membership on a stalled disk answered nothing

**Found by** ourselves, once, when a test froze a peer's file system just after the founding.

**How it showed.** The peer answered no request, not even with `busy`, until the thaw ten minutes later. Its thread was waiting in `rename`.

**Cause.** `MembershipSaver` wrote `membership.json` on the peer's thread when the peer first saw the network, and every 2 s after a save that failed.

**Fix.** While the peer runs it saves a copy on a worker, one save at a time. Before it runs, and after it has stopped, it saves directly.

**Cost.** The save may wait behind merges. A peer that is killed before it has not noted that it joined, and does so at its next start.

**What remains.** We searched the sources for other changes of files on that thread, and found one: the mark that a peer has left.
It is written after the peer has handed over all that it held, and just before it stops, which waits for the disk anyway.
[Reads and the log](stalled-disk-hangs-requests.md) can still hold the thread up.

**Tests.** `test_a_peer_answers_if_its_disk_stalls_as_it_joins` pauses the other peers until the disk is frozen, so that it cannot miss the moment. It failed without the fix.
The other tests of stalls no longer wait 5 s after the founding.
