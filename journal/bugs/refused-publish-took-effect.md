# A publish was answered 404 after it had changed the listing

**Found by** the tester of the record, a model. With replies lost for a second now and then, about 35 of 600 publishes with `seen` were refused, and yet their titles stayed.

**Cause.** The write arrived twice. The second copy was judged afresh, and refused for an edit that had built on the first. A plain publish then applied itself over that edit.

**Fix.** A first holder remembers the hashes of the writes that it has stored and that are bound to its epoch. A repeat skips the guards, and is passed on to every holder as before.

**Rejected on paper.** Having the writer report that a parcel left twice. The transport resends by itself too, and the answer could only be `busy`. Telling from the handed-over listing whether it stems from the try fails when both writes set the same text.

**Cost.** Two hashes of each such write at its first holder, and some 50 bytes for two minutes, for at most 65,536 writes.

**Test.** `StaleHolder.RefusesNoWriteThatItHasStoredWhenThatComesAgain` and `.TakesNoWriteTwice` failed before.
