# A network of three stays `degraded` after its dead peer was replaced

**Open. Found by** the tester of the operator's tools, a model. The last release has it too.

**How it showed.** One of three peers died, and a new one joined at another address. Everything had three copies again, but the health stayed `degraded` for the 90 s that it was watched, and named the dead peer.
A replacement at the same address passes. Conversely, of four peers with one dead, a survivor that is restarted says `healthy`.

**Cause.** `CopyCounter` wants four copies while it knows of a gone peer that has no successor at its address. It cannot tell three peers of which one was replaced from four of which one is missing. Gone peers are remembered in memory only, for 7 days.

**No fix was built.** We thought of counting the most peers that were ever alive at once. But a dead peer counts as alive for some seconds, and a quick replacement would still make four.
Calling every network of three live peers `healthy` would hide the state of four with one missing, in which [the next loss needs `recover`](second-of-four-stops.md). The warning errs on the safe side, and its advice, to add a peer, is sound.

**Test.** `tests/bugs/test_replaced_third_peer.py`, the tester's script, is an expected failure.
