# A peer aborted when the system refused it a thread

**Found by** the reviewer of the code, a model, on real peers.

**How it showed.** Other programs had used up the user's limit on tasks. The peer died of SIGABRT at its next load.

**Cause.** Pools start threads on demand, and nothing caught a refusal.

**Fix.** The disk's pools, the workers and the spare cores get their first thread when the peer starts, where a refusal is a clear error. If a further one is refused, the job waits for those that run.
Catching up with the disk's backlog had the same fault, and runs on the peer's own thread if it gets no other.
The first fix also had an option for a pool to do without threads. The tester of the searches, a model, saw that nothing set it, and it is gone.

**Cost.** Four threads start at once, and not at their first job. A disk that stalls while no thread can be had may stall the peer.

**Test.** `test_a_peer_that_gets_no_more_threads_goes_on_answering`. On version 0.5.0 it fails earlier, [at its picture](picture-at-the-task-limit.md).
