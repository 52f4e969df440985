# An overload's first seconds suspend a few holders

**Open.** Found while making [the control plane's work constant](../constant-control.md).

**How it shows.** In `DeepQueues.AtAThirdOfTheMachinesSuspendFewHolders`, six of 16 machines get queues of 1 to 4 s and the others none. Two to five of 128 peers are suspended, mostly within
the first 3 s, and return afterwards. That makes up to one epoch a peer where the target is a half. Among 528 real peers it was 0.64. Nobody is dropped, and no answer is wrong.

**Cause.** For those seconds a team with one late holder sees just what it sees when one machine's line is capped, and then writes are promised to go on within 5 s. Its sound holders feel no congestion yet.
Waiting 4 s with every slow holder ended most of these suspensions, but failed that promise. It goes once writes do not wait for a late holder, and suspensions with them.
