# A peer that saves its membership on a stalled disk answers nothing

**Open. Found by** ourselves, once, when a test froze a peer's file system just after the founding.

**How it shows.** The peer answered no request, not even with `busy`, until the thaw ten minutes later. Its thread was waiting in `rename`.

**Likely cause.** `MembershipSaver` writes `membership.json` on the peer's thread whenever that changes, as it does after a founding. It is the only such rename that we found. The store's files go through helper threads.

**No fix was tried,** for lack of time. It should write through `Runtime::workers`, one save at a time, once the peer runs.

**Test.** `test_a_peer_answers_if_its_disk_stalls_just_after_the_founding` is expected to fail now and then. The other tests of stalls first let that save pass.
