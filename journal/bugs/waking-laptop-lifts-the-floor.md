# A laptop that turns part-time lifts the floor of three servers

**Found by** the tester of replication, a model, on real peers.

**How it showed.** Two servers and a laptop that had yet to sleep set the floor. A third server joined while the laptop was off. That server was down when the laptop returned as part-time, and one machine could then save publishes alone.

**Cause.** The list of machines was replaced only by a longer one, so the third server was never on it.

**Fix.** Whenever three machines that stay up answer together, each of them joins the list. It keeps one peer for each machine, by the directory's labels. Otherwise a server whose peers change would count twice, and a laptop could never take back its part.

**Cost.** A listed peer that the directory has forgotten counts as a machine of its own, which errs towards keeping the floor.

**Limit.** The list ends at seven. An eighth machine joins only once a place is free, so it is missed if it is down while five of the seven turn part-time.

**Tests.** `Floor.ALaptopDoesNotTakeBackWhatAThirdServerEarnedInItsAbsence`, which failed without the fix. `Floor.AMachineCountsOnceThoughAllItsPeersAreReplaced` guards the other side.
