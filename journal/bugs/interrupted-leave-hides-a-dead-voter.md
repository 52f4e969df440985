# The health does not name a peer that died during `leave`

**Open.**

**Found by** the tester of the operator's tools, a model, on real peers.

**How it showed.** One of four peers was killed before its `leave` had ended. For about 45 s the others said `healthy`, though one more crash made every read `busy`. The health then named only the second peer, and pointed to `recover`. It showed in 3 of 3 runs.

**Cause.** `leave` announces itself as it begins, and `is_lost` takes "is leaving" for "has left".

**Not yet tried.** Count a leaver as lost while a range still names it.

**Test.** None.
