# A peer aborted when the system refused it a thread

**Found by** the reviewer of the code, a model, on real peers.

**How it showed.** Other programs had used up the user's limit on tasks. The peer died of SIGABRT at its next load.

**Cause.** Pools start threads on demand, and nothing caught a refusal.

**Fix.** The disk's pools and the workers get their first thread when the peer starts, where a refusal is a clear error. If a further one is refused, the job waits for those that run.
Without a spare thread, its short jobs run on the peer's own. So does catching up with the disk's backlog, which had the same fault.

**Cost.** Four threads start at once, and not at their first job. A disk that stalls while no thread can be had may stall the peer.

**Test.** `test_a_peer_that_gets_no_more_threads_goes_on_answering`. On version 0.5.0 it fails earlier, [at its picture](picture-at-the-task-limit.md).
