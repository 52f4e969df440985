# Removing one image changed the version of another

**Found by** the tester of the core, a model. B replaced A, and A was published again. B was edited, and removed within 2 s. A removal of A with its `version` then got a false 404.

**Cause.** An edit carries on the tombstones of its replacement, and seemed to owe them until it was marked done. So the removal backed out, and renewed A. Nothing told a replacement that had succeeded from one that a holder had finished, and that an edit may have outlived.

**Fix.** The coordinator saves the tag of the tombstones beside its done mark, once all have hit. They are then owed no more, and a later listing of their image counts as published anew. It needs level 2.

**Rejected on paper.** An odd version for the done mark, which would mark the next tombstone as done too. Dropping the tombstones at the first edit, since merges use them.

**Cost.** An entry of about 40 bytes for each listing that has replaced another.

**Test.** `OverlappingWrites.RemovingAnEditedSuccessorLeavesTheVersionOfAnImageThatWasPublishedAnew`.
