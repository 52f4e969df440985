# The health called the last survivors slow, and advised `mosaic leave` for them

**Found by** the tester of the web page, a model. It is open.

**How it showed.** Three of five peers were paused. Beside "Live copies 1", the Network view called the other two slow, also for 12 s after the recovery.

**What was tried.** We watched the health for 20 s of such a pause, and for 40 s with a publish each second. The advice never stood beside the lost quorum, so there is no test yet, and the cause is unknown.
`name_peers` could leave the advice out while a quorum may be lacking. That was not kept, since nothing showed that it helps.
