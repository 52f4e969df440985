# A peer that had just joined exported an empty vocabulary

**Found by** the tester of the operator's tools, a model.

**How it showed.** `mosaic words --export`, in the first seconds of a newcomer 300 ms away, put 20 bytes in the place of the earlier export, and exited with 0.

**Cause.** The route waited only for routes, and gave whatever gossip had brought.

**Fix.** It is `busy` until gossip has caught up with one other peer, by a fetch or by news that lacked nothing. A holder that nobody answers exports what it has, since it may be the last.
We first counted any peer that had received no fact as alone. The newcomer passed for that too: it has its routes before gossip brings anything.

**Cost.** An export waits for the newcomer, and for 5 s at a survivor that has restarted alone.

**Test.** `tests/system/test_vocabulary_export.py`.
