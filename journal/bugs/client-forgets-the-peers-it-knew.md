# A peer could stop before it had saved the addresses of a network that had moved

**Found by** the tester of upkeep, a model. A network moved to new machines, and a client followed it. After a restart the client never found it again.

**Cause.** The pause between saves of the addresses doubled up to 10 minutes, whatever had happened to the peers in the file.

**Fix.** The pause is half a second whenever the file names fewer than 16 live peers, or fewer than all in a smaller network.

**Rejected.** Saving at a clean stop, which does nothing for a crash or a power cut.

**Cost.** While the file names too few live peers, it may be written twice a second. Not measured.

**Test.** `Directory.AClientFindsANetworkThatMovedJustBeforeItStopped`, which fails without the fix.
