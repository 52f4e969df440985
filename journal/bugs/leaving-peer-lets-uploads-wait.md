# A peer that had left let uploads wait, and then cut them off

**Found by** the fixer of tests that fail now and then, a model. `test_a_peer_that_leaves_answers_the_requests_that_it_has` failed in 1 of 37 runs on busy cores.
It allows 0.1 s between sending a search and a reset. It is what remained of [an earlier bug](leave-drops-requests-in-flight.md).

**Cause.** The kernel takes a picture of 2 MB at once, so its client is waiting before the peer has read it.

- A peer that had left read the whole body before it said `busy`. If it stopped meanwhile, there was no answer.
- Once stopped, it kept its HTTP port open while it closed the store, so the kernel took further uploads.

**Fix.** It says `busy` as soon as it has the headers, and closes the port before anything else. An upload that began before the peer had left is still cut off if it outlasts the other requests.

**Measured,** as the longest such wait in each run. Other tests shared the cores, and not equally for each row.

| build | runs | median | longest |
| --- | --- | --- | --- |
| before | 30 | 34 ms | 100 ms |
| with the port closed first | 40 | 38 ms | 138 ms |
| with both changes | 58 | 8 ms | 32 ms |

**A wrong guess.** We first blamed the port alone. A trace of system calls then showed the peer still reading bodies as it stopped.

**Cost.** These refusals are not counted in the metrics of requests, like all that go by the headers alone.

**Tests.** That test, with its limit unchanged, and `Server.NoConnectionIsTakenOnceItHasStoppedServing`, which failed before. No test fails for certain without the early `busy`.
