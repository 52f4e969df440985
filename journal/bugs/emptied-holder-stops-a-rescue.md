# A holder that returned with an empty folder stopped the rescue of a last copy

**Found by** the tester of recoveries, a model. A range had lost its quorum, and one holder was left. The first holder then started on an empty folder. No copy was made in 70 s, and the last one was lost with its peer.

**Cause.** The rescue counted whoever answered for a serving seat as a holder, and left the work to the first. An empty folder answers for the seat at its address, and has nothing to copy.

**Fix.** Only the seat's own peer id counts. So an old disk of that peer still does.

**Test.** `LastCopy.IsAlsoBesideAHolderThatHasReturnedWithAnEmptyFolder`.
