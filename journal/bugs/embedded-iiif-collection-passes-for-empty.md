# A IIIF collection that stood within its parent counted as empty

**Found by** the reviewer of the code, a model. Two works moved into `top.json#prints`, and `--delete` removed them.

**Cause.** Only a member's id was read, and that led back to the parent.

**Fix.** Such a collection is read where it stands. If its id names another document, that is read too, in case the embedded list is abridged. Its absence at first passed for no problem, [which was wrong](unread-iiif-subcollection-is-deleted.md).

**Cost.** None.

**Test.** `test_a_collection_may_stand_within_its_parent`, which failed before.
