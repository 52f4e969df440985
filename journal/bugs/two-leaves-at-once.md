# Two leaves at once in a network of four hung for ten minutes

**Found by** the tester of the operator's tools, a model. Often neither peer left.

**Cause.** Each counted the peers once, before it had heard of the other.

**Fix.** A leaver that is still needed counts again every 100 ms. If fewer than three would stay, it gives up with the usual refusal. Of several leavers, those with the highest ids
give up. Only leavers that still have a seat count for that, since the directory also lists those that left long ago.

**Cost.** A leaver that gives up may already have handed copies over for nothing. Not measured. No format or protocol changes.

**Test.** `LeavingTogether.StopsAtThreePeers`.
I saw that fail with the fix taken out.
