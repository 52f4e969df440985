# Several IIIF licences together could pass the limit on rights

**Found by** the tester of the sync's fixes, a model, from reading. Such a picture failed, where version 0.5.0 published it. The user can seldom change the document.

**Fix.** The first licence is taken, and each further one that fits. That costs nothing.

**Test.** `test_a_picture_gets_as_many_of_its_licences_as_fit`.
