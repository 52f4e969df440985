# An overload's first seconds suspend a few holders

**Open.** Found while making [the control plane's work constant](../constant-control.md).

**How it shows.** In `DeepQueues.AtAThirdOfTheMachinesSuspendFewHolders`, six of 16 machines get queues of 1 to 4 s and the others none. Five to eight of 128 peers are suspended within
the first 3 s, and return afterwards. That makes 1 to 1.7 epochs a peer where the target is a half, and about 9 control datagrams in a peer's second where it is 8. Nobody is dropped, and no answer is wrong.

**Cause.** For those seconds a team with one late holder sees just what it sees when one machine's line is capped, and then writes are promised to go on within 5 s. Its sound holders feel no congestion yet.
Waiting 4 s with every slow holder ended most of these suspensions, but failed that promise. It goes once writes do not wait for a late holder, and suspensions with them.
