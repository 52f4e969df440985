# From 75% full the health says "publishes fail", while all succeed

**Open.**

**Found by** the tester of the operator's tools, a model, on real peers.

**How it showed.** Three peers were at 76% of `--max-disk`. `status` exited with 3, while 60 of 60 publishes were saved at their first try.

**Cause.** The health takes "reports no room" for "refuses writes", which begins only at 87.5%.

**Not yet tried.** Let a peer's fact tell the two apart.

**Test.** None.
