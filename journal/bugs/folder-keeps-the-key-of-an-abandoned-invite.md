# A folder that tried an abandoned founding cannot join with the right invite

**Open.**

**Found by** the tester of the operator's tools, a model, on real peers.

**How it showed.** The founder started over, and sent a new invite. The peer accepted it, and was "looking for the network" for the 75 s watched. Its log blamed the firewall or the invite. It showed in 5 of 5 runs.

**Cause.** `find_membership` allows the change, but leaves the file `orders`. That has the first invite's secret as the traffic key, which `Papers` prefers.

**Not yet tried.** Drop that file when a folder that never joined changes its invite.

**Test.** None.
