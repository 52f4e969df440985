# The health called the last survivors slow, and advised `mosaic leave` for them

**Found by** the tester of the web page, a model. The advice is fixed. Why the survivors were called slow is open.

**How it showed.** Three of five peers were paused. Beside "Live copies 1", the Network view called the other two slow, also for 12 s after the recovery.

**What was tried.** We watched the health for 20 s of such a pause, and for 40 s with a publish each second. The advice never stood beside the lost quorum, so we do not know what marked the survivors as slow.

**Cause of the advice.** `name_peers` gave it for every slow peer, even one with a range's last live copy.

**Fix.** While a quorum may be lacking, the health says to keep slow peers running. The old advice remains beside peers whose protocol does not match.

**Cost.** None.

**Test.** `HealthAdvice.ASlowPeerIsToldToStayWhileARangeIsStuck`, which failed before. It sets the directory's facts itself. The fix has not run on real peers.
