# One client that pipelined searches made an idle peer refuse everybody

**Found by** the tester of inputs, a model.

**Cause.** The time since a request reached the socket was taken for congestion, also when it had only waited for its own connection's earlier requests.

**Fix.** The wait counts from the previous answer on that connection at the earliest.

**Cost.** None known.

**Test.** `Server.APipelinedRequestHasNotWaitedForThePeer`, which failed before.
